# 1.7 Nobody noticed a log that was behind the workers

**Status:** fixed

**How it showed.** After a forced recovery, or a lone voter's restart on an old disk, workers skipped the new entries at positions that they had.
Writes that were acknowledged afterwards vanished, and replicas differed for good in a "healthy" cluster.

**Cause.** A position was a bare number, and a voter on an old disk used both positions and terms again.

**Fix.** A voter that recovers without a running majority hears from the workers, goes on from their head if that is further, and begins an epoch of terms that nobody has had.
Fetches, reports and submissions carry a position with its term, and all other calls between workers carry the epoch. A worker or voter that returns with
entries that the log has lost takes no part and says so; the worker keeps its store, and starts empty beside it. See [a-log-that-goes-back](../a-log-that-goes-back.md).

**Test.** `crates/log/tests/simulation/rollback.rs`; the simulator's scenes `rolled-back-log` and `parted-worker`; `crates/weir/tests/voters.rs`,
`a_worker_with_rows_that_the_log_has_lost_sets_them_aside_and_starts_over`; `crates/net/tests/calls.rs`, `only_nodes_that_stay_in_one_epoch_get_answers`.

**Cost.** After a restart of most voters, or of the only one, there is no leader until a replica of every shard runs. With all workers running that adds up to 0.7 s, and with one away 1.5 s more.
The log's format, the store's and the protocol have changed. The term that is shown counts from the start of the epoch.
