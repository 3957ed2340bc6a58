# An unread count of time-based ids reads every unread row

**Status:** open

**Found by** an independent test of the manual's recipes.

**How it showed.** With ids 2^22 apart, a read took 0.4 ms with 1,000 unread comments and 360 ms with 64,000. With consecutive ids both took 0.6 ms.

**Cause.** Inferred from the plan: the buckets are fixed at 6, 12, 18 and 64 bits of the id (`exec/src/limits.rs`). So ids that are over 2^18 apart have a bucket each.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/unread_count_of_sparse_ids_reads_every_row.py`, which is expected to fail.
