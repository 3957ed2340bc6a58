# Replacing a worker fills the disks of the others

**Status:** fixed

**Found by** an independent test of the fixes of recovery.

**How it showed.** Four workers had 190 MiB each, and three of them 35 MiB free. The fourth was cut off. Its shards were copied until all three were full, and 37 of 60 small inserts got `53100`. Release 0.4 did so only for a dead worker; since [20.8](20.8-ailing-worker-was-never-replaced.md) one that is cut off is replaced too.

**Cause.** A copy went on until the disk had only its reserve left, which is where writes are refused. The leader looked for another disk only then.

**Fix.** A copy that replaces another worker's replica stops at twice the reserve, whether that worker is dead, ailing or drained, or the move is for balance. The worker reports this, and the leader sends the shard elsewhere, or says in `weir status` who lacks room. A worker that copies its own shards again may still use all its room, since they fitted before. It takes effect from format 5.

**Test.** `the_shards_of_a_dead_worker_wait_for_a_disk_that_has_room_only_for_writes`, `a_copy_of_a_dead_workers_shard_stops_when_only_the_room_for_writes_is_left` and `the_shards_of_a_dead_worker_leave_a_disk_its_room_for_writes`.

**What the fix costs.** A shard that would have fitted only in the last 2% above the reserve stays short of a replica until there is room.
