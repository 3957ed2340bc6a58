# One slow replica does not pace every writer

**The problem.** The leader admitted writes while most live replicas of every shard were within half a second of the log. After the loss of a worker, a quarter of the shards of twelve workers have two replicas, and "most" is both.
So the slowest of about ten workers paced all writers. On twelve machines admission was closed 32% of the time during a rebuild, and 88% with one worker killed and another paused for two thirds of the time. No metric showed it.

## Options

| Option | Outcome |
|---|---|
| Leave out each shard's slowest live replica, for all writes | Rejected by argument. A load can outrun any worker, so it would take the slower of two replicas down, and leave the shard with one |
| Give the slower replica a longer leash, such as 2 s | Rejected by argument. One that is always slow still paces everyone, and is never far enough behind to be marked down |
| Go by most replicas only while writers saturate the faster ones | Rejected by argument. Once they are held back, nothing shows whether they still would |
| Hold large requests by the old rule, on the backlog of all writes | Rejected by argument. Small writes could keep that backlog full, and starve them |
| **Two backlogs** | Kept. All writes leave out each shard's slowest replica. Commits of 4 KiB or more also go by the old rule, on a backlog of their own work alone |

A rare large commit never fills the second backlog, so the threshold can be low. Headroom for a worker that catches up is also left by bulk writes alone: such a worker has no clients, so it is faster than the others at small ones.

A held bulk write would hold up the small ones that share its message, its worker's calls in flight, the leader's queue or the leader's room for requests. So each of those has two lanes.
The leader's room for waiting requests is half as large again in all.

No promise of durability changes. The log is still trimmed only to what most replicas have saved. A replica that falls 3 s behind is marked down, as a lone straggler of three always was.

**Tests.** `the_slower_of_two_live_replicas_paces_only_bulk_writes` in `log/src/voter/admission.rs`, and `the_slower_of_two_replicas_holds_up_bulk_writes_and_no_others` in the log's simulation.
[The runs on real machines](holding-a-rate-at-size.md) have the figures.
