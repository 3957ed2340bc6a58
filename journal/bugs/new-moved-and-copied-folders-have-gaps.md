# What is left of moved and copied folders

**Status:** open. None of these was seen to lose a write or to give a wrong answer.

**Found by** an independent review of recovery, and an independent record of requests.

| What happens | Seen | Likely cause |
|---|---|---|
| While a copy of a worker's folder runs beside its original, a transaction with no rival gets `40001` across `ALTER TABLE ... RENAME` | `simulate 9510001` and `9510002`, with `--faults move-workers,run-a-copy,crash,lose-all-power,drain-a-worker,swap-a-voters-disk,double-the-shards --lose-the-log`, near `8f1e87c2` | The copy is no member, so a migration does not wait for its sessions' locks. It now refuses new sessions, and a drain asks an original that has lost its place for 10 s more. A transaction that outlasts that can still get it |
| A worker that has moved, and then diverges, can lose its id | One of 465 seeds of a random scene that loses the log | The id is in the store, which is set aside |
| An empty folder can take another member's id, and is then kept out as a copy | By argument | If most voters are blank and no worker with shards runs, it takes its location for its id |
| Six intact workers stopped in turn, the voters were emptied, and the last worker was 76 entries ahead of what every shard could reach. The voters waited, and no acknowledged row was lost | Once, on an overloaded machine, and not in five more runs | Unknown. That worker had an old, short copy of the log |
| In that run, `weir force-recovery` on the third voter named an earlier position than was kept | Once | Unknown |
| All nodes crash just as one store is flushed, and the voters lose their folders. That store is an entry ahead of every copy of the log, so the voters wait | 2 of about 140 runs of the scene `voters-on-other-folders` | Seen in the workers' offers: a flush waits for a copy of the head, and then takes in the entries that came meanwhile. Their copy is synced beside it |

The first row showed again across `DROP INDEX` at `e885b022`, in `simulate 1 --faults move-workers,run-a-copy,crash,lose-all-power,isolate,swap-a-workers-disk,add-a-worker,drain-a-worker,build-an-index`.
By its times, the copy took the id while the original was paused, opened the transaction, and was then paused for 6 s itself. The original took the id back, and the drain asked only that. The log does not name the session's worker, so this is inferred.
Seed 3 of the same faults failed at `eb437466`: the writer's worker was paused for 4.6 s, and the copy took its place and told the drain that it had no holders.
So each worker now remembers the addresses that it has seen members leave, and its drains ask those too for a lease. The scene `writer-loses-its-place` tests that.
A worker that starts after the move does not know the address. Keeping it in the placement would cover that too, at the price of a new field in the format.
