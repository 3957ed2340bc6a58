# 4.18 Failed migrations used up a table's 1,600 columns

**Status:** fixed

**How it showed.** After enough failed tries at `ADD COLUMN`, a table with one column could not have another.

**Cause.** Rows may have been written with the hidden column, so its place was kept, and never used again. The first fix let a column of the same type and default
take it. That did not help one with `DEFAULT now()`.

**Fix.** No row is packed with a place that has not been published: not by a transaction, by the leader when it redoes an update, or by a load. So every row is older than such a
place, and reads as whatever the catalog at its position says. The next column takes the first of them, whatever its type and default.

Rows in memory do have a value there. It is dropped wherever a row passes from one catalog to another: when a transaction is carried over, moves on, runs DDL or rolls that back (its
replaced versions too), when it reads a row of the snapshot under its own DDL, and when a `COPY` was bound earlier. Indexes and stored tables that hold the failed value go with their migration,
before the place is free. A backup has only the visible columns.

Such places also made a table look changed, so a block that altered it got `40001` for a migration that had failed. They no longer count there.

**Test.** `crates/weir/tests/migrations/places.rs`. In `commits.rs` beside it: `a_failed_migration_keeps_no_place_for_columns_that_it_did_not_check_or_index`,
`a_migration_that_is_tried_again_takes_the_places_of_the_columns_that_failed`, and
`a_column_that_takes_the_place_of_a_failed_one_fails_under_its_own_name`, for an error that at first named the column which had left the place.

**Cost.** Older stores, logs and nodes may have rows with values in such places, so the versions of the store, the log and the protocol were all raised.
