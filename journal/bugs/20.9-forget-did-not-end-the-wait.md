# `weir forget` did not end the wait

**Status:** fixed

**Found by** an independent test of the manual's recipes.

**How it showed.** After most workers were forgotten, their shards stayed on one replica. One worker of two never left. A worker that had missed a load served no table, and waited for its forgotten peers.

**Cause.** The word was only in the leader's memory, so no store heard of it, and an election ended it. The rule that gives up on nobody when most are away counted the forgotten too. And a lost member counted toward the number of replicas that a shard should have.

**Fix.** The log records who is forgotten. Every voter is told, and passes it on until a leader has logged it. Recovery, the stores, the number of replicas and that rule all leave such a member out. It keeps its replicas until they are replaced, so it loses nothing if it returns, and is then a member as before.
A replica that is down no longer raises the number of replicas that the cluster has reached, so one worker of two also leaves after `weir.give_up_after`.

**Cost.** Format 5. Until the cluster has that, the word lapses at an election. A cluster of two on which release 0.4 has counted three replicas needs a third worker, or `weir drain --fewer-replicas` of the lost one.

**Test.** `crates/cluster/tests/controller/forgetting.rs`, `a_worker_that_recovering_voters_have_forgotten_is_not_awaited_again` in `crates/log/tests/simulation/rollback.rs`, and `a_worker_that_missed_a_load_serves_the_other_tables_once_its_peers_are_forgotten` in `crates/weir/tests/disks/forgotten.rs`.
