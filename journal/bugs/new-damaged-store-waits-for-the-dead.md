# A damaged store with no room waited for a worker that had been replaced

**Status:** fixed

**How it showed.** One worker was lost for good, and another was damaged on a disk that was over half full. The cluster never became healthy, though a new worker had copied everything.
The simulator then found two unsound stores that waited for each other likewise, beside two sound replicas, while one of them was being drained.

**Cause.** The damaged store may be emptied once all its peers are sound, and the dead worker was still one. That one is removed only once three others are sound.

**Fix.** The store needs as many sound copies as the shard should have besides it, and not every replica that is listed.

**Test.** `crates/store/tests/cluster/damage.rs`: `a_damaged_store_with_no_room_does_not_wait_for_a_peer_that_has_been_replaced`,
`two_damaged_stores_with_no_room_do_not_wait_for_each_other_once_two_others_are_sound`.
