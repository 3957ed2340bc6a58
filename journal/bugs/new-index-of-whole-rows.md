# An index whose predicate takes the whole row missed a column that was added while it was made

**Status:** fixed

**How it showed.** `CREATE UNIQUE INDEX ON t (a) WHERE to_jsonb(t) ? 'x'` overlapped with `ADD COLUMN x`. Both succeeded, and the index admitted duplicates. So it was with a rename.

**Cause.** The fix of [2.24](2.24-whole-row-view-misses-a-column.md) was made for views only.

**Fix.** Such an index needs its table's list of columns too, against a change in either order.

**Test.** `crates/weir/tests/migrations/commits.rs`: `nor_do_an_index_whose_predicate_takes_whole_rows_and_a_new_column`.

**Cost.** As for views, the test is by the word `json`, so other partial indexes that have it are ordered with changes of columns too.
