# A pending constraint fails for a row whose transaction is then refused

**Status:** fixed

**How it showed.** In the test of histories, `ALTER TABLE ... SET NOT NULL` got `23502`, and showed a row that never existed: the block that had inserted it got `40001`. Nothing is lost, and the `ALTER` succeeds if it is run again.

**Cause.** A `COMMIT` that waits for a pending constraint, and holds up another writer (here a `TRUNCATE`), aborted that migration with the error of its row.
It was then expected to commit, but need not: this one had DDL, and a view that it used was replaced meanwhile.

**Fix.** The abort is a command of the commit's own submission (`worker/migration/carry.rs`, `prepare`), so neither happens without the other.

**Test.** `crates/weir/tests/migrations/commits.rs`: `a_commit_that_fails_has_aborted_no_migration`. `crates/log/src/conflict/tests.rs`: `rows_that_abort_a_migration_commit_unless_it_has_been_published`.

**Cost.** If such a block has a backfill of its own to do, the other migration may be published meanwhile. The `COMMIT` then gets the constraint's error.
