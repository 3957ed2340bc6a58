# A new, empty partition has its whole table copied again

**Status:** open

**Found by** an independent test of following. Release 0.2 did not copy it.

**Cause.** A transaction that locked the partition before Weir published it might have written to it (`upstream/src/apply/schema.rs`).

**To try.** Wait for those transactions, and then look whether the partition is empty. Not attempted.

**Expected failure.** `tests/known-bugs/empty_partition_copies_its_table.py`.
