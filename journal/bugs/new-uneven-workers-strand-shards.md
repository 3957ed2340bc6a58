# A log that had gone back could not go on from workers that had stopped at different positions

**Status:** partly fixed. `tests/known-bugs/workers_stop_at_different_writes.py` shows what remains

**Found by** an independent test of recovery. Four workers were stopped one by one, with no write in between, and the voters returned on old folders. They waited for ever. `weir force-recovery` said that it kept every write,
and then 8 of 32 shards had no replica for good. With empty folders, the voters could not be forced at all.

**Cause.** The log can go on only from a position at which every shard is durable. Idle entries alone leave restarted workers at different positions, and with over three workers none holds every shard.
A forced voter took the furthest all the same, and the others went stale with no source. A voter with no log never took the force as meant for the workers.

**Fix.** A store records how many of its last entries were *quiet*: they changed no row, index or count of shards. A recovering voter has each worker that lacks only quiet entries *leap* to the furthest position (`log/src/voter/levelling.rs`).
That cluster now recovers with no force. And no force starts the log at a position that lacks a shard. The command says so instead, and every folder stays as it is.

The other options, argued:

- *Level the workers at every start.* That would put a rare path into every restart. A leap happens only when a worker is ahead of the log.
- *Make up empty entries for the gap.* A gateway would take a commit request that is missing from them for one that failed, and would pass them on to others.
- *Go on from the furthest worker, and let the rest leap later.* The log would start where some shards are durable nowhere.

**What remains.** If the workers stopped at different *writes*, and the voters have lost those, there may be no position with every shard. Nothing is then served until newer folders are found, or a backup is restored.
A write that touched shards of both an early and a late worker is then only half on the disks, and the late worker cannot undo its half. So no prefix of the log can be rebuilt from what is stored.
To serve each shard as it is would show halves of transactions. The fix that is left is for each worker to keep, on disk, all entries since the oldest flush of any other. Every worker would then write the whole log, as a voter does. That was not built.

**Test.** The scene `uneven-workers`, and `force_gives_up_a_head_only_for_a_position_at_which_every_shard_is_held` in `crates/log/src/voter/heads.rs`.

**Cost.** A few bytes in each report and in the store's record of its position, and one new request. All are of format 3, and no entry before that counts as quiet.
A forced log used to serve the shards that the furthest worker had, and now serves none unless it can serve all.
