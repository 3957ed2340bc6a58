# A full store and a damaged one waited for each other

**Status:** fixed

**How it showed.** Three workers on small disks, under writes, restarts and rot, in two runs of nine. One had filled its disk, and another was damaged with no room for a second store.
Minutes after two thirds of the rows had been deleted, every shard still had one sound replica. Nothing was lost.

**Cause.** A store gave up on its full disk, and was then emptied, only if all the other replicas were sound. The damaged one could be emptied only on the same terms. The deletions freed neither: the first could not
apply them, and the second could not compact.

**Fix.** To give up destroys nothing, so one sound peer is enough if the others answer that they are damaged or stale. A stale store with no room then counts a damaged peer as a copy, and is emptied once the sound ones have
read its shards through. The damaged one stays until that is whole.

**Test.** `crates/store/tests/cluster/damage.rs`: `a_stale_store_with_no_room_goes_before_a_damaged_one`. `crates/weir/tests/disks.rs`: `a_full_store_and_a_damaged_one_do_not_wait_for_each_other`.

**Cost.** During that copy a shard has one sound replica and one damaged, where it also had a stale one. A store tells its peers which shards it has in a damaged store (`weir/015`).
