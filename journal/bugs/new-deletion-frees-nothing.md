# On a full disk, deleting a part of a table's rows could free no room

**Status:** fixed

**How it showed.** Inserts filled a disk of 128 MiB down to its reserve. A third of the rows, spread over the table, were deleted, and 100 s later inserts still got `53100`. Nothing was lost or wrong.

**Cause.** A compaction writes the rows that remain before it removes its input. Here that was two files of the first level, of 46 MB, and all that they overlap, and the reserve was 16 MiB. It failed, and was tried again each minute.
Dropping one table among others could fail in the same way, and a disk could stay full of the old versions of updated rows.

**Fix.** Memtables, files and parcels' files are sized by the reserve, so that none is large beside it. On a disk that is nearly full, the files go down to the last level one at a time, from the oldest of level 0 on.
One that overlaps more than a quarter of the reserve is first cut into pieces, down to single keys if need be (`crates/store-rocks/src/tombstones.rs`).

**Test.** `crates/store-rocks/tests/full_disk.rs`. It once failed now and then, when it had stopped filling at 90 MiB because a compaction had borrowed the room. The disk was then not nearly full, so rightly nothing was compacted.
In one more run of about 40 under load, a pass freed nothing. The likely cause, not confirmed, is that RocksDB merged more of level 0 into one file than the reserve holds, or took the room at each attempt. Such a merge is now at most half the reserve, and a step is tried eight times.

**Cost.** The reserve is still a fiftieth of the disk, but now up to 1 GiB, where it was 256 MiB. So from 50 GiB up the files are as large as before. Under 25 GiB, memtables and files are smaller, so rows are compacted more often: that was not measured.
A disk with less than twice its reserve free may rewrite much of its store each minute. A single row that is larger than the reserve still cannot be moved, so rows that share its file keep their room until it is deleted too.
A replica that has run through its reserve, as one of three may, can [lack room even for these steps](new-used-up-reserve-stays-full.md).
