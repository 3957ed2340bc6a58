# A partitioned table lost rows under a primary key that was not yet valid

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** After `ALTER TABLE ONLY p ADD PRIMARY KEY`, Weir kept one of two duplicates. Once the spare was deleted, it had neither.

**Cause.** Until every partition's key is attached, the root's is invalid and duplicates are legal. `shapes.sql` did not ask for `indisvalid`.

**Fix.** It does. The table is copied again when its key becomes valid.

**Test.** `a_primary_key_counts_only_once_every_partition_has_it` in `crates/weir/tests/upstream/partitions.rs`.
