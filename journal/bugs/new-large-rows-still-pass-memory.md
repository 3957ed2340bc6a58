# Rows of megabytes can still take a worker past `--memory`

**Status:** open

**How it showed.** A worker of 128 MiB that joined a cluster with rows of 60 MB took 265 MiB to copy them. And while an index was built over 40 rows at [the limit](new-large-row-passes-small-worker.md), on a busy machine, workers of 128 MiB took up to 150, and those of 256 up to 287.

**Cause.** A row is never split, and is held several times over by whoever reads or stores it. The limit on a row binds only new writes. For the build, the engine holds one such row from each file that it reads or compacts.

**Fix.** None yet. To pull and store one large page at a time, and to count the pages that are shared by their size, left the build at 136 to 165 MiB, and was undone. The engine would have to store a row in pieces. To refuse the small worker instead would leave its shards a replica short.

A second attempt measured these at 128 MiB, one run each. The build is over 40 rows of 5 MB, on three workers.

| Change | Copy of rows of 60 MB, MiB | Build, MiB |
|---|--:|--:|
| None | 265 | 124 to 143 |
| jemalloc, which has been kept | 260 | 120 to 143 |
| One shard is copied at a time | 259 | |
| Compactions begin at two files | | 128 to 135 |
| No compression | | 116 to 134 |
| Values of over 256 KiB go to RocksDB's blob files | 260, with one shard at a time | 71 to 83 |

A third attempt made RocksDB's iterators take turns once a store has such rows, and that was kept. The build then took 73 to 92 MiB in two runs at a load of 190, against 55 to 119 in four runs before it.
So the second case no longer showed, with or without the change. But nothing bounds the pages on their way, so it stays open.

To refuse pages that are too large would not close the first case either. A small worker is also sent such a row when it replays the log, and one that restarts with less memory meets it in its own compactions.

**What is left to try.** For the copy, only rows that are sent and stored in pieces. One such row is held about four times on its way into the engine, and even two copies and the program are over 128 MiB.
For the build, blob files work, and were not kept because they change the stored format. Scrubbing, repair and the reclaiming of a full disk know only sorted files, and a deleted row's room would come back only when its blob file is collected.
Large entries are also written as sorted files, which blob files do not help until they are compacted.

**Test.** `tests/known-bugs/large_rows_pass_memory.py`, which is expected to fail, shows the first case.
