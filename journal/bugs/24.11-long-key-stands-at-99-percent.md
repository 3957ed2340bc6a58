# The backfill of a long key stands at 99%

**Status:** fixed

**Found by** an independent test of skewed data.

**How it showed.** An index was built on a column that was NULL in 2 of 3 million rows, on 16 workers. `weir_migrations` showed over 99% for most of the time. It did not show again on other cores.

**Cause.** A key's entries are in one shard. They are piled up until the scan ends, and each replica then packs them on one thread. The progress counted only the rows that were scanned.

**Fix.** A row that has been read counts for two thirds, and for the rest once it is packed. The slowest worker's count is shown, so the progress goes on while the long key is written. NULL is no longer such a key, since new indexes [spread it](../spreading-nulls.md) over all shards. Any other long key is still packed on one thread.

**Test.** `the_progress_of_a_backfill_counts_its_packing`.

**What the fix costs.** `rows_per_second` shows two thirds of the rate of the scan.
