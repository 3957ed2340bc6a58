# Readers of `pg_locks` took the leader to three times its `--memory`

**Status:** fixed

**Found by** an independent test of memory.

**How it showed.** With 18,000 locks held, 150 sessions counted `pg_locks` at once. A voter of 256 MiB reached 503 to 791.

**Cause.** The leader makes a whole list for each request, and counts none while it waits to be sent.

**Fix.** Each worker asks for one list at a time (`txn/src/locks/mod.rs`). The leader can still hold one for each worker.

**Cost.** A worker's readers of `pg_locks` wait for each other.

**Test.** `sessions::crowding::a_crowd_that_lists_the_locks_does_not_outgrow_the_leader`.
