# The backfill of a long key stands at 99%

**Status:** open

**Found by** an independent test of skewed data.

**How it showed.** An index was built on a column that was NULL in 2 of 3 million rows, on 16 workers. `weir_migrations` showed over 99% for most of the time. It did not show again on other cores.

**Cause.** Read from the code: a key's entries are in one shard. They are piled up until the scan ends, and each replica then packs them on one thread. The progress counts only the rows that were scanned.

**Fix.** None has been tried.

**Test.** None. It did not show with 600,000 rows on 8 workers and 4 cores.
