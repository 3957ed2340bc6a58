# 3.2 Nothing bounded the key of an index

**Status:** fixed

**How it showed.** Values of 100 kB with a long common start, in an indexed column, made a worker's memory grow with the data. Two values of 54 MiB made their shard
impossible to copy, since a page had a key, its row and the next key. Numbers of 131,072 digits in an index stalled all writes.

**Cause.** The engine's key held every column in full. RocksDB repeats keys in its indexes, unless neighbours differ early, and keeps the top of those in memory.

**Fix.** Refusing long keys would have let an index that Weir made for a view fail a write. So a column of over 1 KiB is stored as its first KiB and its SHA-256 (`store/src/keys.rs`).
Lookups by equality are as before. Long values that start alike lie together but out of order, and an ordered read sorts them (`store/src/ordered/scan.rs`).
RocksDB's index blocks now leave out what a key shares with the one before.

A key spelled a number in decimal, at the leader and at each replica, and that takes milliseconds for the longest. So a transaction's keys may have 2 MiB of numbers that are longer
than about 5,000 digits, counted for each index, in arrays and documents too (`worker/src/migration/size.rs`). Beyond that it gets `54000`, or suspends its stored tables if the keys are theirs.
[Since then](new-long-numbers-in-later-indexes.md) only long fractions are spelled, and those [only once](new-long-fractions-hold-up-writes.md), so that limit is gone.

**Test.** `store/src/ordered/tests.rs` bounds every key and compares random ranges, in both directions, with sorted rows. `weir/tests/loads.rs`,
`long_values_that_start_alike_are_told_apart_and_kept_in_order`, has constraints, staged loads and views over such values.

**Cost.** The store's format changed. A page of an ordered read that meets distinct values with the same first KiB reads one row for each of them.
