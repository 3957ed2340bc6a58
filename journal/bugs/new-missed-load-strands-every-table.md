# A missed load stranded every table of the last replica

**Status:** fixed

**Found by** an independent test of disks. A worker was away while a `COPY` was staged into a scratch table, which was then dropped. The other two lost their disks. The first returned with its folder, and never served any table again.

**Cause.** A shard that misses a load is copied again from a peer. The store forgot that it still had all its other tables, so with no peer left nothing could end that.

**Fix.** Such a shard now records which indexes it is short of (`Holding::Short`), from format 3 on. It is whole again once their tables have been dropped or truncated, and a backfill makes any other index that it had owed.

An independent test of that fix found that a damaged store with no room still emptied itself without asking whether a peer had such a shard. It now asks, as for a whole one.

While the loaded table existed, the shard still served nothing. It now [serves its other tables](14.4-damaged-load-stops-every-store.md) once no peer has a copy to give, and backfills that one if a disk with the rows returns.
It was also called short of the tables that the load only referred to.

Reading found that a split still destroyed such a copy. A shard that split while it was short was emptied, and one that missed a load before it had been divided gave up its parents in every index.
It now keeps each index that it is not short of, and divides those once it is whole. A short store that goes stale is kept until peers have its shards, like any other. If none has, its worker must be restarted by hand.

**Cost.** A new variant in the store's record of its shards.

**Test.** `the_last_replica_serves_again_once_the_loads_that_it_missed_are_given_up`, in `crates/weir/tests/loads.rs`, and `a_damaged_store_that_has_missed_a_load_keeps_the_last_copy_of_its_other_tables`, in `disks.rs` beside it. `a_shard_that_misses_a_load_keeps_its_other_tables_whenever_it_splits`, in `crates/store/src/writer/tests.rs`.
