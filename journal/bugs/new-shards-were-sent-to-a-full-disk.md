# The shards of a dead or draining worker were sent to a full disk

**Status:** fixed

**Found by** an independent test of faults under load.

**How it showed.** One worker of six was full, and another died. Some shards were assigned to the full one, and stayed at two replicas although four workers had room. A drain never returned.

**Cause.** The layout did not look at whether a disk was full, and gave a move that had begun no other target.

**Fix.** A full worker is sent no shard. A copy to one that fills goes elsewhere if its shard needs it.

**Cost.** While a zone's workers are full, a shard may get two replicas in another zone. It moves again once there is room.

**Test.** `the_shards_of_a_dead_worker_go_to_disks_with_room` in `crates/cluster/tests/controller/copies.rs`.
