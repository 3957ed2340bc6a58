# A damaged store waited for ever at peers that its shard had left

**Status:** fixed

**Found by** seed 3 of the simulator's test of splits among faults. The code was the same in 0.3, where that seed did something else.

**How it showed.** One worker stayed damaged and thousands of entries behind, and 18 shards stayed at two replicas. No row was lost.

**Cause.** A store that cannot read a load's staged rows stays before that entry, and so in the end holds the stream back. Its worker then goes by an old placement. New workers had joined, and one such shard had moved to them. Its former replicas still answered, so the store never gave up, and none of them had the shard.

**Fix.** Peers that no longer have a shard count as silent (`store/src/repair/staged.rs`). After 10 s the store goes stale with its records intact, the stream goes on, and the shards are copied from their present replicas.

**Test.** `shards_split_with_nothing_refused_and_among_faults`. That depends on its seed, so the case still needs a scene.

**The first fix missed a case,** which a second reading found. With two unreadable shards, the peers of one kept the store waiting, though those of the other had all been drained and stopped.
Each shard now needs a peer of its own that answers and has it. A rewrite of only some shards also takes four parts at a time now.
