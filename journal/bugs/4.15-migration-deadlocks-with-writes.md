# 4.15 A migration deadlocked with the writes that waited for it

**Status:** fixed

**How it showed.** `COMMIT`s that broke a pending foreign key waited and kept their memory. The key's check waited for memory on the same worker.

**Cause.** Checks and builds drew on the statements' share, and stood in their line.

**Fix.** They have a share and a line of their own, with a sixteenth of the pool assured.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_check_has_memory_though_open_transactions_hold_all_that_statements_may`.
