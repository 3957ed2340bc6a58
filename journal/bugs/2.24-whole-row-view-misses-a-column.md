# 2.24 A view of whole rows missed a column that was added while it was made

**Status:** fixed

**How it showed.** `ADD COLUMN` and a view of `to_jsonb(t)` overlapped, and both succeeded. Neither order allows that result.

**Cause.** A view's footprint had its table's list of columns only if it said `*` or `NATURAL`, and then only against changes that came first.

**Fix.** A view that may take whole rows, by the same test that `ALTER TABLE` uses, needs those lists against a change in either order. A lone
statement waits, and a transaction gets `40001`.

**Test.** `crates/weir/tests/migrations/commits.rs`: `a_view_of_whole_rows_and_a_new_column_do_not_both_commit`.

**Cost.** The test is by the word `json`, so other views that use such functions are ordered with `ADD COLUMN` too.
