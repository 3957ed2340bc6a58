# 5.7 A leader without a majority kept the majority from electing

**Status:** fixed

**How it showed.** Of five voters one was down, and the leader reached only one other. The three sound ones had no leader.

**Cause.** The leader's heartbeats renewed that follower's lease, so it refused every vote.

**Fix.** A leader that no majority has acknowledged for 3 s hands over, and sends no more heartbeats (`voter/fitness.rs`). openraft's own check would fall silent after 250 ms, and so turn every hiccup into an election.

**Test.** `crates/log/tests/simulation/leaders.rs`, `a_leader_without_a_majority_lets_the_majority_elect`.
