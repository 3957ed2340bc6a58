# Two stores of three that failed again while they were being replaced waited for each other

**Status:** fixed

**How it showed.** In the store's simulated cluster, two of three workers fail their writes, begin provisional stores, and fail their writes again before those are whole.
90 s later both were still unsound, and every shard had one replica. So it was if the provisional stores were damaged, or ran out of room, or if there was no room to begin them.

**Cause.** A provisional store that went stale or was damaged was neither confirmed, rewritten nor begun again. It could only be emptied, like any store with no room, and that took two sound peers.

**Fix.** A stale provisional store is begun again, once some peer has saved each of its shards. A damaged one goes on copying, and is rewritten when it is whole. The first stale store stays on the disk throughout.
No load relies on a provisional store, since that vouches for none. With no room, a stale store counts a peer's stale store as a copy if that is no older, since the same log would bring it up to date. So the older is emptied,
after the sound replica has read its shards through, and the newer stays until that is whole. The newer must still be there when the reading ends.
If one of the two lacks a shard that the other has, as when it was emptied and failed again during its copy, that one goes first whatever its age. A damaged store with no room still gives way to no unsound peer.

The compactions of a stale or a future store are now paused after a failure, like those of the current one, and no lock that clients' threads take is held while the disk is told of a pause.

**Test.** `crates/store/tests/cluster/damage.rs`: `two_stores_that_fail_again_while_they_are_replaced_begin_once_more` and the tests after it.

**Cost.** A store tells its peers which shards it has in a stale store, so the node protocol is `weir/015`. A damaged provisional store takes room for a third copy.
