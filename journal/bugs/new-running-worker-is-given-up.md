# Voters gave up the writes of a worker that they had heard, with no force

**Status:** fixed

**Found by** an independent test of recovery. The voters and three workers of four returned on snapshots. The fourth restarted on its intact folder, and said that it was ahead.
The cluster became healthy without 1,000 of 2,000 acknowledged rows.

**Cause.** A head that lacked some shard was given up once all members had spoken. Reading showed a second way: a worker that the old log did not know was forgotten 1.5 s after it last spoke, however far ahead it had been.

**Fix.** A voter gives up no position that it has heard of, unless it is forced after it has heard (`log/src/voter/heads.rs`). `weir status` names the worker and its position.
A force covers the losses known at that moment, and no later one.

**Test.** The scene `lone-worker-ahead`; `a_log_that_has_heard_a_later_worker_waits_for_it_when_it_falls_silent` in `crates/log/tests/simulation/rollback.rs`;
`force_gives_up_a_head_only_for_a_position_at_which_every_shard_is_held` in `heads.rs`. A test beside that had demanded the loss, and now demands the wait.

**Cost.** Such a cluster stays down until an operator acts, even if the entries that only this worker has hold no write.
