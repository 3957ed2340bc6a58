# 4.18 Failed migrations used up a table's 1,600 columns

**Status:** partly fixed

**How it showed.** After enough failed tries at `ADD COLUMN`, a table with one column could not have another.

**Cause.** Rows may have been written with the hidden column, so its place was kept, and never used again.

**Fix.** The place of a column that was never published is told from that of a dropped one. Every row reads there as that column's default, so a later
column of the same type and default takes it, if no visible column comes after it. And new columns get their places before the publication only if a constraint,
an index or a stored table that is being built refers to one of them.

Still open: if one does, and its default differs at each try, as `now()` does, it takes a new place each time. Rows that were written meanwhile hold the old value there, so the place cannot stand for
another. Left to try: have every writer leave unpublished places out of the rows that it packs.

**Test.** `crates/weir/tests/migrations/commits.rs`: `a_failed_migration_keeps_no_place_for_columns_that_it_did_not_check_or_index`,
`a_migration_that_is_tried_again_takes_the_places_of_the_columns_that_failed`, and
`a_column_that_takes_the_place_of_a_failed_one_fails_under_its_own_name`, for an error that at first named the column which had left the place.
