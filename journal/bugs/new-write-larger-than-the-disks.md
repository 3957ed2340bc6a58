# One write that is larger than the room on the disks froze the cluster until they were grown

**Status:** fixed

**How it showed.** Three disks had 65 MB free, well above their reserves. An `INSERT` of 14 MB into a table with six indexes was acknowledged. No worker could apply it, so no table could be read or
written, and the `DROP TABLE` that would have made room lay behind it in the log. Nothing was lost.

**Cause.** The fix of 5.8 refused writes once a disk was down to its reserve. But an entry takes its size times its table's indexes, and can cross the whole reserve in one step. The rule that a full disk can always be freed had other holes:

- A burst of writes crossed the reserve before word of it had spread, and builds of stored tables were never refused.
- Writes went on while any one replica had room. So smaller disks filled up altogether and never got to a later `DROP TABLE`, and if they were a majority the log was never cut.
- Another program could take the room of rows that were accepted, but still in memory.
- A `DELETE` freed nothing, since only later writes bring about compactions, and those were refused.
- An index that did not fit waited for ever.

**Fix.** Each worker reports its room, and the position at which it measured that. The leader takes off all that it has admitted since, and refuses with `53100` a write that does not fit on a majority of some shard's replicas, or on any live one
(`log/conflict/space.rs`). Workers on one file system, as under `weir up`, share half of its room. If only the entries in between are in doubt, the write is deferred. Deletions may use most of the reserve, and commands need no room. Backfills and copies take only room that has not been reported, and a backfill that has had none for 20 s fails.
A store holds the room for its memtables, and some of its reserve, in a nameless file that it gives up when the disk is full. On a disk that is nearly full it compacts tombstones by itself.
One that has been stuck for `give_up_after`, while all the other replicas of its shards are sound, is emptied and copied anew.

Two things still need the operator, and no store can prevent them: a program that also takes the room that the store gives up, and one that takes a large entry's room on most replicas between its admission and its being applied.
Removing what that program wrote is enough. A `DELETE` whose tombstones alone would overrun the reserve is refused, since it could never be applied; smaller ones, and `TRUNCATE`, go through.

**Test.** `crates/log/src/conflict/tests/space.rs`. `crates/weir/tests/disks.rs`: `no_write_and_no_burst_takes_more_room_than_most_replicas_have`, `a_disk_that_another_program_fills_after_a_write_is_freed_by_deleting_rows`,
`one_small_disk_stops_no_write_and_is_freed_by_a_drop_that_it_could_not_reach`, `workers_on_one_disk_do_not_each_count_all_its_room`, `an_index_that_is_too_large_for_the_disks_fails`.

**Cost.** Reports have changed: the node protocol is `weir/014`. Writes are refused once most replicas of a shard are full, and not only all. A write is counted before compression. A worker holds 4 MiB or more of its disk, up to
its reserve and its memtables. For about 300 ms after an election, writes beyond the first MiB wait. With under 1 GiB free, a backfill or a copy starts a second later, and meanwhile a write may take only half the room.
