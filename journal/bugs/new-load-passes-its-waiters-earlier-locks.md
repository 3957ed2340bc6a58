# A staged `COPY` passed every lock of a session that was waiting for it

**Status:** fixed

**Found by** an independent test of transactions. One session locked a parent `FOR UPDATE`, found no children, and waited for a row of the loader's. The load added a child, and the first session's `DELETE` then cascaded to it.

**Cause.** [A load does not wait](K20-load-fails-its-writers.md) for a statement that waits for it, since that is run again. It also passed the locks of the session's earlier statements, which are not.

**Fix.** A worker notes which weak locks finished statements rely on (`RelationLocks::end_statement`). A load waits for those, and its grant makes them lapse. If that closes a cycle, the load gets `40P01`.

**Cost.** That includes a waiter that has only written other rows of the table, where PostgreSQL has no deadlock. It used to be the writer that failed, with `40001`.

**Test.** `a_load_fails_rather_than_pass_an_earlier_lock_of_one_that_waits_for_it` in `crates/weir/tests/migrations/deadlocks.rs`.
