# A transaction got `40001` if a staged `COPY` into its table ended

**Status:** fixed

**Found by** reading the manual against the promise that a migration only delays a write.

**Cause.** A load gives its table new indexes, and takes no row locks. It waited for nobody, so the leader had to refuse all who had relied on the old indexes.

**Fix.** The load takes `EXCLUSIVE` before it is published, in the usual rounds (`jobs/src/load/publish.rs`). It does not wait for another `COPY`, or two loads would deadlock (`txn/src/relation_locks/copies.rs`).
An independent test of that found a false deadlock, with a write that was waiting for the load's own transaction. The load now passes such a statement. If its session has written the table earlier, [the load fails](new-load-passes-its-waiters-earlier-locks.md).
It also found that loads of a parent starved one of its child, which gave up its lock for each. A load now keeps that while it waits for an older table. That has no test yet, and does not help a child that is older than its parent.

Of the manual's other cases, a writer whose reads have changed would fail with no migration, and so would one whose worker [is silent for 10 s](new-change-passes-a-worker-that-is-down.md). In the rest it is the migration that fails.
The fuzzer found one more. A transaction that was taken for the next try of a lost migration took that one's locks, and could get `40P01` for them. It now goes on without.

**Cost.** Two more entries for each load, and a pause of its table's writers for its last check. It waits for open writers, and for 10 s after a worker has fallen silent.

**Test.** `a_load_waits_for_the_writers_of_its_table_and_not_for_another_copy` in `crates/weir/tests/migrations/queued_loads.rs`, and the last test of `crates/weir/tests/sessions/locks/isolation.rs`.
