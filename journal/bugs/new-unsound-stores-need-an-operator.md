# Damaged stores with no room wait for an operator

**Status:** partly fixed. If neither store has room even for the shards that a peer cannot read, they still wait.

**How it showed.** Two stores of three were damaged, and neither disk had room for a second store. The cluster served, but did not become healthy. Nothing was lost.
Three stale stores waited too, which is [fixed](new-stale-stores-wait-for-a-restart.md).

**Cause.** A damaged store was emptied only if all the other replicas were sound, so two waited for each other. To empty one would leave a single copy of the rows that the other cannot read.

**Fix.** After 30 s, the store with the lower address has its peers read all its shards. It rewrites those that some peer cannot read, which takes little room, and gives up and copies anew only the others (`rewrite_in_part`, in `crates/store/src/repair.rs`).
Then it is sound, and the next can go. From format 3 on, one that has tried in vain may go out of turn, since the first may have less room (K15). Each stops vouching before it asks its peers for the last time, so no two go together. This also mends three damaged stores. With real processes, disks of 128 MiB, 66 MB of rows and a flipped bit on two or three workers, the cluster was healthy after 71 and 111 s.

**What is left.** If neither store has room for those shards, as when a peer is damaged in all of them, they still wait. To make room it would have to give up rows that only one other disk can read, and the loss of that disk would then lose them.
Nor can the bad rows be mended in place: RocksDB drops a file only by a compaction, which cannot read it, or from under the snapshots that reads are using. Room on either disk ends the wait, and so does a new worker to which one of the two is drained.

That does not prove that no safe fix exists. One has not been tried: the first store could delete the shards that both peers can read, compact them away, and use their room.
It would not help a peer that is damaged in every shard, nor where those shards share a file with the damage.

In the worst case none does. Let each store have rows that the other cannot read, and no room for one more row. Neither can gain a row before it has given up some files. If each of its files has a row that the other cannot read, that row is then on one disk.
Short of that case a second way is untried: to cover the bad keys with a range deletion, which scans seek past, and write them again from a peer. That store could then be read through, and the other could go first. It needs the extent of the damage, which RocksDB does not give.

**Test.** In `crates/store/tests/cluster/damage.rs`: `two_damaged_stores_with_little_room_are_mended_from_the_third`, `the_second_of_two_damaged_stores_goes_first_if_only_it_has_room`, `two_damaged_stores_that_get_room_together_do_not_both_go`, `damaged_stores_with_no_room_leave_two_copies_of_each_row_throughout`,
`a_crash_during_a_rewrite_in_part_leaves_two_copies_of_each_row` and `a_store_is_not_rewritten_in_part_if_a_peer_is_lost_meanwhile`.
Expected to fail: `two_damaged_stores_with_no_room_are_mended_from_the_third`, whose disks have room for no shard at all, and `two_stores_with_no_room_that_are_damaged_in_every_shard_are_mended`.

**Cost.** While they wait, the peers read the store's shards through again, 30 s after each attempt. The shards that it gives up have two replicas until they are copied, as when a store is emptied.
