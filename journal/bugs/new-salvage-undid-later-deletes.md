# `weir salvage` brought back rows that were deleted after the damaged write

**Status:** fixed

**Found by** an independent test of the operator's tools. A large `UPDATE`, a `DELETE` and a small change of keys were acknowledged, and then every replica lost a chunk of the first. Salvage exited with 3, and printed the deleted rows of that shard, and the moved ones twice.

**Cause.** A key that the store lacked was looked for in the checkpoint. A store keeps nothing of a row that it deletes.

**Fix.** Salvage reads the deletions since the checkpoint from the folders' copies of the log (`store/src/salvage/later.rs`). The log is not cut while a shard lacks rows. It exits with 1 if the copies have a gap, or if a second large edit followed, whose rows are not in the log.

Tombstones in the store were the other option. They would add to each of the three ways of applying a write, and help no store that exists already.

**Cost.** Salvage reads the copies of the log if there is a checkpoint, and holds the deleted keys in memory. With over three workers, it may need the folder of one that has no damaged shard.

**Test.** `the_recipe_brings_back_no_row_that_was_deleted_after_the_damaged_write`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
