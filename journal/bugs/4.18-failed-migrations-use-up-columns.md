# 4.18 Failed migrations used up a table's 1,600 columns

**Status:** partly fixed

**How it showed.** After enough failed tries at `ADD COLUMN`, a table with one column could not have another.

**Cause.** Rows may have been written with the hidden column, so its place was kept, and never used again.

**Fix.** The place of a column that was never published is told from that of a dropped one. Every row reads there as that column's default, so a later
column of the same type and default takes it, if no visible column comes after it. Still open: a default that differs at each try, such as `now()`,
takes a new place each time.

**Test.** `crates/weir/tests/migrations/commits.rs`: `a_migration_that_is_tried_again_takes_the_places_of_the_columns_that_failed`, and
`a_column_that_takes_the_place_of_a_failed_one_fails_under_its_own_name`, for an error that at first named the column which had left the place.
