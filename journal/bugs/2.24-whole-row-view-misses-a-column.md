# 2.24 A view of whole rows missed a column that was added while it was made

**Status:** fixed

**How it showed.** `ADD COLUMN` and a view of `to_jsonb(t)` overlapped, and both succeeded. Neither order allows that result.

**Cause.** A view's footprint had its table's list of columns only if it said `*` or `NATURAL`, and then only against changes that came first.

**Fix.** A view that may take whole rows, by the same test that `ALTER TABLE` uses, needs those lists against a change in either order. A lone
statement waits, and a transaction gets `40001`.

**Test.** `crates/weir/tests/migrations/commits.rs`: `two_changes_cannot_leave_a_foreign_key_without_an_index_or_a_whole_row_without_a_column`.

**Cost.** The test is by the word `json`, so other views that use such functions are ordered with `ADD COLUMN` too.
