# A block that came to a table after its rename got `40001` for writing it

**Status:** fixed

**How it showed.** The test of histories found it (seed 940079). A block read a table by its old name, just after a rename that had had no cause to wait for it. Its insert succeeded, and its `COMMIT` got `40001`.
The write was invalid, but PostgreSQL's error is `42P01`. Nothing was lost.

**Cause.** A read keeps to its block's schema if it makes no sense in the latest. That leaves the block unable to move on, and the log then refuses its write as it does one that a rename has missed.

**Fix.** The block remembers the error that the read was spared, unless it had used something earlier that has changed. A write that could not commit gets that error at once (`Session::note_missing_name`). So it is for a column, with `42703`.
A rollback to a savepoint before the read forgets the error. At first it did not, and a valid delete that could cascade to that table failed.

**Test.** `crates/weir/tests/migrations/order.rs`: `a_block_that_has_read_by_a_name_that_had_gone_gets_that_error_for_writing_the_table` and the one after it.
The test of histories now takes `42P01` for a table on the terms that it had for a view: PostgreSQL must lack the name at that place in the order.
