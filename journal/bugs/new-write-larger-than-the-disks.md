# One write that is larger than the room on the disks freezes the cluster until they are grown

**Status:** open

**How it showed.** Three disks had 65 MB free, well above their reserves. An `INSERT` of 14 MB into a table with six indexes was acknowledged. No worker could apply it, so no table could be read or
written, and the `DROP TABLE` that would have made room lay behind it in the log. Nothing is lost.

**Cause.** The fix of 5.8 refuses writes once a disk is down to its reserve, which is 16 to 256 MiB. But an entry takes its size times its table's indexes, and can cross the whole reserve in one step.

Disks of unequal size show the same limit in part. Writes are refused only once the largest is down to its reserve, so the smaller ones fill up altogether, and never get to a later `DROP TABLE`.
The cluster serves from the rest, and `weir status` names those workers until their disks are grown or replaced.

**Fix.** None yet. Workers should report how much room they have, coarsely, and a write should be refused if its rows times their indexes exceed that on every live replica of some shard.
The leader would have to count the entries that a report does not yet cover.

**Test.** Expected to fail: `tests/known-bugs/write_larger_than_the_disks.py`.
