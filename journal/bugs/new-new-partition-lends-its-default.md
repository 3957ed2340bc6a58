# A new partition lent its default to the rows of the others

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** One migration added a column with no default, and attached a table that had got that column with `DEFAULT 5`. All old rows had 5 in Weir.

**Cause.** The value of a column in older rows was collected only from the partitions that have one.

**Fix.** A table that gets such a column and a partition between two probes is copied again.

**Cost.** That copy is needless if the default was the whole table's.

**Test.** `a_new_partition_lends_no_default_to_the_rows_of_the_others` in `crates/weir/tests/upstream/partitions.rs`.
