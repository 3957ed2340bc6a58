# 13.6 `ALTER TABLE` during a copy deadlocked the upstream

**Status:** fixed

**Found by** an independent test of following under faults.

**How it showed.** The application could not read its own tables for ten minutes.

**Cause.** Each connection of a copy kept its locks to the end. The `ALTER` waited for one, and another queued behind the `ALTER`. PostgreSQL cannot
see that cycle.

**Fix.** Each query is a transaction of its own at the slot's snapshot, and waits at most 100 ms for a lock. One more connection holds the snapshot,
and ends any query that has kept a migration waiting for a second. That table is copied later. If the worker hangs, the upstream's timeouts end its
sessions: with one paused in a copy, an `ALTER` waited 31 s. Since names can change between two queries, each result's description must name the
expected table and columns.

**Cost.** One more connection, and two more round trips for each range of pages.

**Test.** `crates/weir/tests/upstream/harm.rs`: `a_copy_gives_way_to_a_migration`.
