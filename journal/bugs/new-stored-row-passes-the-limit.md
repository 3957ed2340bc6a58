# A stored table could have rows that are too large for a small worker

**Status:** fixed

**How it showed.** A view that grouped by `repeat(body, 1000)` kept rows of 8 MB on a worker of 128 MiB, which takes no row of a table over 4.8 MiB.

**Cause.** The [limit on one row](new-large-row-passes-small-worker.md) was checked for a transaction's own changes, and not for those that follow from them, or for a build.

**Fix.** A write that would store such a row suspends the stored table, as one that would change too many rows does, and a build that meets one fails.

**Test.** `crates/weir/tests/memory.rs`: `a_stored_table_keeps_no_row_that_is_over_the_limit`.

**Cost.** While its rows are so large, such a view is computed on each miss.
