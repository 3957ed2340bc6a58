# 3.7 Two drops left a foreign key with no index, and a `COMMIT` stopped the worker

**Status:** fixed

**How it showed.** `DROP COLUMN` in a transaction and `DROP INDEX` beside it each left the key to the other's index. A transaction that was checked
against the key then hit an assertion.

**Cause.** A change that removed an index did not record that it relied on those that remained.

**Fix.** Its footprint needs every index that serves the same key. And a key without an index is checked by a scan.

**Test.** `crates/weir/tests/migrations/commits.rs`: `two_changes_cannot_leave_a_foreign_key_without_an_index`, and
`crates/exec/tests/exec/recheck.rs`: `a_key_without_an_index_is_checked_by_a_scan`.
