# A pending constraint fails for a row whose transaction is then refused

**Status:** open

**How it showed.** In the test of histories, `ALTER TABLE ... SET NOT NULL` got `23502`, and showed a row that never existed: the block that had inserted it got `40001`. Nothing is lost, and the `ALTER` succeeds if it is run again.

**Cause.** A `COMMIT` that waits for a pending constraint, and holds up another writer (here a `TRUNCATE`), aborts that migration with the error of its row (`worker/migration/carry.rs`, `abort_breached`).
It is then expected to commit, but need not: this one had DDL, and a view that it used was replaced meanwhile.

**Fix.** None yet. The abort and the commit could be one entry. Or the migration could be told that it lost a conflict, and be run again.

**Test.** Expected to fail: `tests/known-bugs/constraint_fails_for_refused_row.py`.
