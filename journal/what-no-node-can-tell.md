# Limits that no fix removes

**Problem.** Some known issues stayed in the README, each with a test that was expected to fail, although no program could pass it. That hid the difference between a bug and a limit.
They are now in [the manual](../docs/failures.md#what-weir-cannot-detect-or-decide), and their tests pin what Weir does instead. Each argument has the same form: two runs that need different answers look the same to every node that acts.

| Limit | The argument | Pinned by |
|---|---|---|
| Snapshots from before workers joined, while those are silent | [7.7](bugs/7.7-old-log-hears-only-its-old-workers.md) | `writes_that_snapshots_have_lost_are_warned_of_and_can_be_recovered` |
| Voters that are moved between two copies of a cluster | [The first restore is a case of 7.7](bugs/new-log-forgets-an-excuse.md) | `voters_that_return_from_a_restored_copy_do_not_wait_for_its_workers` |
| Two histories | [K26](bugs/K26-old-node-is-taken-for-another-history.md) | `a_worker_of_an_ended_history_does_not_prevail_by_the_clock`, and its like for a voter |

The other three had not been written down. They are argued, and have no test.

**Snapshots of most voters, together with a power loss.** (This argument assumes that a commit waits for no worker. [Now it does](holders.md), so it holds only if the workers that had synced the write have lost it too.) In one run all machines lose power at time T. In another the voters are snapshotted at T, a write is acknowledged, all lose power before any worker has saved it, and the voters return on the snapshots.
Every disk is the same in both runs, so a cluster that serves after the first loses the write in the second. The loss is bounded by what no worker had saved: a worker that has the write shows that the log has gone back.
Copies of the files are different, since they show, and [the voters then wait](vouching-for-the-last-writes.md). Saving the entries sooner on the workers shortens the window, and only waiting for them in each commit would close it.

**A machine that is restored with its memory.** A voter surveys the others when it starts, because its disk may have forgotten what it promised. A process that is resumed from an image never starts.
To it that is a pause, after which it must go on by itself. So it may vote twice in one term, or count toward a majority without entries that it had acknowledged. A worker likewise has a store and proofs that agree with each other.
Its peers could notice only what they were told in between, and the voter that it deceives may be one that was told nothing.

**A statement that the network delays.** A client sends a statement, gives up, and closes its connection. If the network holds both, the worker sees a statement from a client that is still there, just as if it had been sent a moment ago.
The protocol has no time of sending. The client never had an outcome, so no promise is broken, and PostgreSQL does the same.
