# On a full disk, deleting a part of a table's rows may free no room

**Status:** open

**How it showed.** Inserts filled a disk of 128 MiB down to its reserve. A third of the rows, spread over the table, were deleted, and 100 s later inserts still got `53100`. Nothing is lost or wrong. Reads and deletions go on, and
`TRUNCATE`, `DROP`, a larger disk, or deleting nearly all the rows frees the room.

**Cause.** A compaction writes the rows that remain before it removes its input. Here that was two files of the first level, of 46 MB, and all that they overlap, and the reserve was 16 MiB. It fails, and is tried again each minute.

**Fix.** None yet. Smaller steps are not enough, since one flushed file can be larger than the reserve. Left to try: size the memtables and the compactions by the disk too, so that the largest step fits in the reserve.

**Test.** Expected to fail: `tests/known-bugs/deletion_frees_nothing.py`.
