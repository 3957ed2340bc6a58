# A drained worker that was started again at once, on an empty folder, got no shards

**Status:** fixed

**Found by** an independent test of faults under load.

**How it showed.** A worker was drained, emptied and started again, as when its disk is replaced. It stayed the old member, with no shards, and the cluster called itself healthy.

**Cause.** An empty folder took the place of the member at its address, even of one that had been drained. That is removed only while it is silent.

**Fix.** It gets an id of its own if that member is drained and has no shards left. The old member is then removed.

**Cost.** None.

**Test.** `an_empty_folder_at_the_address_of_a_drained_worker_is_a_new_member` in `crates/cluster/tests/controller/moves.rs`.
