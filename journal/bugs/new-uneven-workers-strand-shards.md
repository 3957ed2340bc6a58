# A log that had gone back could not go on from workers that had stopped at different positions

**Status:** fixed

**Found by** an independent test of recovery. Four workers were stopped one by one, with no write in between, and the voters returned on old folders. They waited for ever. `weir force-recovery` said that it kept every write,
and then 8 of 32 shards had no replica for good. With empty folders, the voters could not be forced at all.

**Cause.** The log can go on only from a position at which every shard is durable. Idle entries alone leave restarted workers at different positions, and with over three workers none holds every shard.
A forced voter took the furthest all the same, and the others went stale with no source. A voter with no log never took the force as meant for the workers.

**The first fix,** in release 0.3. A store records how many of its last entries were *quiet*: they changed no row, index or count of shards. A recovering voter has each worker that lacks only quiet entries *leap* to the furthest position.
That cluster now recovers with no force. And no force starts the log at a position that lacks a shard. The command says so instead, and every folder stays as it is.

At first workers leapt to the furthest head whatever it would then hold. An independent test showed that they could drop the last copy of a shard that had moved to a lost disk, and that no earlier position was ever levelled.
They now leap to the furthest head for which they have every shard, and only if they keep every shard there.

The other options, argued:

- *Level the workers at every start.* That would put a rare path into every restart. A leap happens only when a worker is ahead of the log.
- *Make up empty entries for the gap.* A gateway would take a commit request that is missing from them for one that failed, and would pass them on to others.
- *Go on from the furthest worker, and let the rest leap later.* The log would start where some shards are durable nowhere.

**During a migration** no command counted as quiet, not even one that marked a worker down. So workers that stopped one by one beside a backfill could not leap. That caution was needless.
A migration or a load begins and ends with a new catalog, which is never quiet, and a store's own records say which rows of it the store lacks.

**At different writes** no position had every shard, and the cluster needed a backup. A write that touched shards of an early and a late worker is only half on the disks, and the late worker cannot undo its half. To serve each shard as it is would show halves of transactions.
Now each worker [keeps its latest entries in a file](../a-tail-of-the-log-on-each-worker.md), from which the early workers fetch what they lack.

An independent test of recovery broke the first version, in which workers shared their tails as soon as they started. Old copies that had every shard applied a staged `COPY` without its rows, or only some of them could be brought forward, and then nothing was left to fall back on.
Now a voter has tails shared only if no position has every shard, where the cluster would otherwise be lost. It also found that a restart emptied a worker's tail, which now keeps the older entries.

**What that left.** A tail has at most 8 MiB and five minutes of entries, and none from before a change of a shard's replicas or a staged write. A worker whose disk is full has none, since the reserve is for the store's own flush. Workers that stop further apart than the tails reach, across a write, still need newer folders of the voters or a backup.
A worker that crashes between a flush and the writing of its tail is ahead of that. The others then come to an earlier position, and `weir force-recovery` gives up the rest.

**A worker that had kept *running*** gave its whole window to any peer that asked. Workers on old copies so applied a staged write whose rows they lacked, and gave up their shards, of every table.
Now a stream with no leader takes such an entry only once each shard of the load has a replica with the rows, staged or applied (`store/src/repair/missed_load.rs`). The other options, argued:

- *Withhold it from restarted workers.* That strands those that do have the rows, and need the entry to reach the furthest position.
- *Stop the store, and let the stream go on.* The voters go by a worker's head, and one beyond the position that they choose has diverged.
- *Stop only a worker that lacks rows itself.* With six workers or more, all replicas of some other shard may have no part in the load. They would go on, and neither position would have every shard.

The scenes `old-workers-meet-a-load` and `staged-rows-outlast-the-log` test both outcomes.

**Fix.** Three workers keep [a copy of the log](../copies-of-the-log.md) from the voters' cut on, and the voters take their entries back from that. Tails and leaps are gone.
We had thought that no bound on a tail could be enough, but the cut is one.

**Test.** `crates/weir/tests/disks/log_copies.rs` has real workers that stop or crash at different writes, many megabytes apart, all at once or during a backfill. The scenes are `uneven-workers` and `workers-far-apart`.
`the_log_does_not_go_on_to_where_an_old_workers_shards_have_moved_to_lost_disks` is in `crates/weir/tests/disks.rs`, and `force_gives_up_a_head_only_for_a_position_at_which_every_shard_is_held` in `crates/log/src/voter/heads.rs`.

**Cost.** Three workers write each entry once more, with up to ten fsyncs a second and one for each flush of a store. A forced log serves no shard unless it can serve all that its workers have.
