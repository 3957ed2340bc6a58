# Rows within the limit on a transaction take a small worker past `--memory`

**Status:** open

**How it showed.** Through a gateway of 1 GiB, rows of 18 MiB were loaded, read and deleted in turn. A worker of 128 MiB, whose limit is 19 MiB, peaked at 248 MiB.

**Cause.** Not traced. The limit of [3.1](3.1-write-into-many-indexes.md) allows for one entry at a time. A replica also holds such a row whole, and on no lease, while it stages, serves and compacts it.

**Fix.** None yet. One row probably needs a lower limit than a transaction of many.

**Test.** Expected to fail: `tests/known-bugs/large_row_passes_small_worker.py`.
