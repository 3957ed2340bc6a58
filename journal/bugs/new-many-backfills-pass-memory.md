# Backfills of many tables at once passed `--memory`

**Status:** fixed

**Found by** an independent test of overload, which saw it once.

**How it showed.** Views or indexes on 60 tables of 200,000 rows, made in one transaction, took a worker of 128 MiB to between 154 and 166.

**Cause.** Each table has a scan of its own. Their sorters share memory, but they all finish at about the same time, and each then packs a parcel with megabytes of buffers.

**Fix.** Scans take turns to pack: four at once, for each thread that the engine has memory for (`crates/store/src/inflow/delivery.rs`). One that waits keeps up with the stream meanwhile. The same loads then peaked at 92 and 98 MiB.
With rows of 1 KB that still left 132 MiB, so the pages that scans read from their own disk take turns too. Those that they pull from other workers do not, since a convoy would wait for each latecomer. That case was not tried.

**Cost.** A scan may wait for others' parcels. That was not timed.

**Test.** `backfills_of_many_tables_at_once_stay_within_memory` in `crates/weir/tests/memory.rs`.
