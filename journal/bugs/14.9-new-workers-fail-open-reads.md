# Adding workers failed open cursors, snapshots and backups

**Status:** fixed

**Found by** an independent test of faults, and again by one of backups. With no node down, they got `57P03 no replica of a shard is answering`.

**Cause.** A read asked only the present replicas. Once all three had moved, none had a position from before it came. The old replicas still kept that position, but nobody asked them.

**Fix.** Each version in a store's history has its placement. When the present replicas have declined, a read goes to those that served the shard at its position. To hold moves back instead would let one idle transaction delay a repair for an hour.

**Cost.** Each page of such a read is first declined by the three new replicas. A snapshot is still lost if all the workers that have it are stopped, as drained ones are.

**Test.** `a_position_stays_readable_when_all_the_replicas_of_a_shard_have_moved` in `crates/store/tests/cluster/main.rs`.
