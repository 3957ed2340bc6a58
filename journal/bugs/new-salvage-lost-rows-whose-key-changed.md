# The salvage recipe lost rows whose key the damaged write had changed

**Status:** partly fixed

**Found by** an independent test of the operator's tools. After `UPDATE t SET id = id + 1000000` lost a chunk, the recipe left 447 rows missing and 428 there twice, and every command exited with 0.

**Cause.** A new key is a removal in one shard and a put in another. The recipe took each shard for itself, and its `TRUNCATE` deleted the old rows of the sound shards.

**Fix.** Salvage fails if what survives of the write both removes and puts rows, and names the checkpoint that has the old rows. The recipe works on copies, which keep that. See [the design](../salvage-decides.md).

**Cost.** The operator merges the two outputs with SQL. A write whose surviving chunks only put rows, as `id = id + 1` may, passes for one that changed no key. Its shards are still reported as damaged, with status 3, and the copies have the old rows.

**Test.** `the_recipe_stops_if_the_damaged_write_has_changed_keys`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
