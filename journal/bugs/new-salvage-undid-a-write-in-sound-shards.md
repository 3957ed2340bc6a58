# The salvage recipe undid a `DELETE` in sound shards

**Status:** fixed

**Found by** an independent test of the operator's tools. A worker that was down during a damaged `DELETE` logged all 32 shards, and the recipe on it brought back 18,001 rows.

**Cause.** The operator chose the shards to read from the checkpoint by that line of the log, which lists what one replica missed.

**Fix.** Salvage chooses. It reads a checkpoint only for a shard that no store has whole, and `--checkpoint` always fails, since its rows are old. See [the design](../salvage-decides.md).

**Cost.** A script that expects status 0 from `--checkpoint` must change.

**Test.** `a_worker_that_missed_the_write_undoes_it_in_no_shard`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
