# Bounding a storm of upqueries

**Problem.** Thirty reads of a cold view took a worker of 256 MiB past 2 GiB ([14.1](bugs/14.1-readers-of-cold-keys-pass-memory.md)), and so did one `DELETE` ([14.2](bugs/14.2-one-delete-swamps-a-worker.md)). Each flow and each open hole had a limit, but there could be any number of them.

**What is counted now.** Each is charged by the one type through which it exists, so a new caller cannot forget.

| | Charged by | When it does not fit |
|---|---|---|
| A flow, and the lists that it looks up | `Run`, before each slice | Its operators give up, and their keys are holes |
| The changes to a key that readers wait for | `Backlog`, once for all of them | It forgets them |
| A keeper's flight | `Flight` | The keeper declines |
| An upquery or a fill | its own account | It waits and begins again ([14.8](bugs/14.8-crowd-of-reads-gets-53200.md)) |
| The pages of a fetch | `Fetch` | It drops them and waits ([14.5](bugs/14.5-fetched-lists-pass-memory.md)) |

**Bounding was not enough.** These are single runs of the load of 14.1, in the dev profile on a busy machine.

| Attempt | Peak, MiB | Reads answered in 60 s |
|---|--:|---|
| Leases, a shared backlog, and a finite cost for moving a key | 156 | 0 of 30, after 333 computations of 40 keys at the readers' worker |
| Backlogs have a budget of their own, and a fill begins again if its key came too late | 152 | 24 after 15 s, and the rest after 35 s |

In the first, each reader that could not move a key back computed it again at its own position. That is bounded in memory, and readers × keys in time. But a fill needs no particular position, so it can begin again where the key is a cell.
In the second, the stragglers had been crowded out and run as one-off queries, which keep their snapshot. So a fill of a view now stays a fill. Only two at a time may insist on their position, and computations for one reader no longer share their turns with keepers' flights.

Crowded-out fills at first just paused and tried again. With 200 pages of 800 heavy keys each, they then crowded each other out for ever, and none finished in 40 s. They now take turns, and that load is served again within 35 s, at a peak of 218 MiB. On a machine with a load average of 200 it had not yet been after 60 s.

**The backstop** goes by the resident size, which is measured after the allocator has returned its free pages. jemalloc's own count would miss what it retains, which was [the largest error](one-pool-of-memory.md). Past `--memory`, private flows give up, each view keeps one fill, and statements start only in the reserve.
It never stops everything, since the excess may be something that no shedding frees, and an operator must still get in.

**Not done.** Transactions that wait for one heavy key at different snapshots can still each compute it. One flow for all the waiting keys of a shape would spare that.
