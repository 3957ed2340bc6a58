# Rows of megabytes can still take a worker past `--memory`

**Status:** open

**How it showed.** A worker of 128 MiB that joined a cluster with rows of 60 MB took 265 MiB to copy them. And while an index was built over 40 rows at [the limit](new-large-row-passes-small-worker.md), on a busy machine, workers of 128 MiB took up to 150, and those of 256 up to 287.

**Cause.** A row is never split, and is held several times over by whoever reads or stores it. The limit on a row binds only new writes. For the build, the likely cause is that the engine holds one such row from each file that it compacts.

**Fix.** None yet. To pull and store one large page at a time, and to count the pages that are shared by their size, left the build at 136 to 165 MiB, and was undone. The engine would have to store a row in pieces. To refuse the small worker instead would leave its shards a replica short.

**Test.** `tests/known-bugs/large_rows_pass_memory.py`, which is expected to fail, shows the first case.
