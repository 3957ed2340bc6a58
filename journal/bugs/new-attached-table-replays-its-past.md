# A new partition's past was applied to its table

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** Rows were moved from a table into a partitioned one, and the emptied table was attached, while Weir was behind. Weir applied the deletes to the partitioned table, and lost the rows. It also kept the rows of a partition that one transaction made, filled and truncated.

**Cause.** A partition that was empty when Weir first saw it was taken to have no changes in the stream.

**Fix.** The stream is the witness (`upstream/src/apply/batch.rs`). If it has a change to a partition from before that was seen, the table is copied again.

**Test.** The first two in `crates/weir/tests/upstream/partitions.rs`.
