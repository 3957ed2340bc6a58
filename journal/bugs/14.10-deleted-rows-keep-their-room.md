# Deleted rows kept their room, and a restart forgot that of a TRUNCATE

**Status:** fixed

**Found by** an independent test of the disks. A load went on getting `53100` after its table had been emptied.

**Cause.** Tombstones were compacted on purpose only with under twice the reserve left, but a load is refused far earlier. The list of dropped ranges was in memory alone.

**Fix.** Both are found from the files (`store-rocks/src/deleted.rs`), which also frees what 0.2 has left. Tombstones are compacted once their rows are estimated at an eighth of the store, or of the free room if that is less.
After a start, each range with no rows in which a file begins or ends is compacted.

**Cost.** A workload that deletes much compacts more, and each time that may rewrite most of the store. A start seeks to both ends of each file, in the background.
The estimate takes a deleted row for an average one, so a few huge rows among many small ones may keep their room until the disk is nearly full.

**Tests.** `deleted_rows_give_back_their_room_on_a_disk_that_is_not_full` and the next in `crates/store-rocks/src/deleted.rs`.
