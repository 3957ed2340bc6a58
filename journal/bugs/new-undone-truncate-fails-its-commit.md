# A `TRUNCATE` that was rolled back failed its transaction beside DDL

**Status:** fixed

**How it showed.** In the fuzzer's history 2100312, a transaction truncated a table, rolled back to a savepoint, and inserted. Another had an open `ALTER TABLE`. The first one's `COMMIT` got `40001`, at either level.

**Cause.** The rollback released the exclusive lock, but the commit still named the table in that mode. The leader found that in conflict with the other's lock.

**Fix.** The transaction stops naming the strong locks that a rollback releases. A serializable one keeps a reader's lock in their place.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_truncate_that_was_rolled_back_lets_no_migration_fail_its_transaction`.
