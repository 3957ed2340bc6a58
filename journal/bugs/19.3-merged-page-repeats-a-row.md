# In a transaction, a page of a merged feed repeated a row

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** After deletes had shortened a cached head, a later page of a feed had one row twice and lacked another, or got `XX000`. `INSERT ... SELECT` stored the duplicate, and an `UPDATE` of ten rows changed seven.

**Cause.** A scan kept its place in a longer head by a count of rows, and only if its request had no bounds. A merge gave a short head to a scan whose request had bounds, so that scan began again from its first row.

**Fix.** Whatever rows come, a scan passes over those up to the sort key of the last row that it has passed. It no longer matters what was asked for.

**Cost.** A scan that outgrows its head computes the sort keys of the rows that come again: at most a third more than the rows that it reads. It was not timed.

**Test.** `a_page_of_merged_lists_has_each_row_once_however_their_heads_come` in `crates/exec/tests/exec/random_plans.rs`. There, and for half of the seeds of `every_plan_gives_the_same_rows`, the snapshot has any head at hand, and gives any number of rows, as shortened heads and long rows do.
