# A drain counted on a dead worker, and never ended

**Status:** fixed

**Found by** an independent test of the operator's tools. Of four workers one had died. The drain of another was accepted, and the dead one's shards then stayed on two replicas.

**Cause.** The check counted members, up or not. A draining worker took no replicas, however few the others were.

**Fix.** `weir drain` refuses unless enough of the others are up. A worker can also die later, so one that is not yet empty keeps and takes replicas while the others are too few (`Placement::hosts`).
The command then fails and says so, and the drain goes on when a worker joins. We did not add a way to undo a drain: the roll call's safety rests on a draining member never counting again.

**Cost.** None. The log's format is the same.

**Test.** `a_drain_does_not_keep_the_shards_of_a_dead_worker_from_being_copied` in `crates/cluster/tests/controller/copies.rs`, and `a_drain_does_not_count_on_a_worker_that_is_down` in `crates/weir/tests/command_line.rs`.
