# Two damaged stores with no room, or three stale ones, wait for an operator

**Status:** open

**How it showed.** In simulated clusters of three workers. With two stores damaged, and no room for a second store on either disk, the cluster serves but does not become healthy.
With all three stale, their shards are not served until the workers are restarted. Nothing is lost in either case.

**Cause.** A damaged store is emptied only if all the other replicas are sound, so two wait for each other. Stale stores copy their shards from peers, and none of three has any to give. Only a start goes back to the stale store and tries the log again.

**Fix.** None yet. Two damaged stores can together have every row, so to empty one could turn the loss of the third disk into a loss of rows. Room on either disk ends the wait, and so does a new worker to which one of the two is drained.
A stale store cannot be taken back while its worker runs, since all that the worker has in memory is at a later position. The worker would have to restart itself.

**Test.** Expected to fail, in `crates/store/tests/cluster/damage.rs`: `two_damaged_stores_with_no_room_are_mended_from_the_third`, and `three_stale_stores_go_back_to_the_log`, which also checks that a restart ends it.
