# Same expression stops a partitioned table

**Status:** fixed

**Found by** an independent test of the fixes of following.

**How it showed.** A followed table stops if a partition spells a cast in a generated column otherwise than its root.

**Cause.** The new check in `upstream/src/catalog/shapes.sql` compares trees, which record whether a cast was spelled out.

**Fix.** The comparison leaves out every field that only says how a node was spelled. The printed expressions cannot be compared instead, since to print one takes a lock on its table.

**Test.** `a_partition_may_spell_out_the_casts_that_its_root_leaves_implicit` in `crates/weir/tests/upstream/generated.rs`.
