# A damaged store with no room waited for a worker that had been replaced

**Status:** fixed

**How it showed.** One worker was lost for good, and another was damaged on a disk that was over half full. The cluster never became healthy, though a new worker had copied everything.

**Cause.** The damaged store may be emptied once all its peers are sound, and the dead worker was still one. That one is removed only once three others are sound.

**Fix.** A replica that is down and leaving is not asked, if the shard has its full number without it. The store still needs as many sound copies as before.

**Test.** `crates/store/tests/cluster/damage.rs`: `a_damaged_store_with_no_room_does_not_wait_for_a_peer_that_has_been_replaced`.
