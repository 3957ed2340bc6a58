# Copies of the log on workers

**Problem.** If most voters lose their disks, the log has to go on from the workers. Stores flush at different positions and cannot go back, and with over three workers none has every shard.
[Tails](a-tail-of-the-log-on-each-worker.md) and leaps brought the stores together if they had stopped within 8 MiB, five minutes and no move of a shard.
Four workers that were stopped with 9 MB written in between [needed a backup](bugs/new-uneven-workers-strand-shards.md), though every store was intact.

(Writes have since come to [wait for one copy](holders.md).) We had argued that no bound is enough, since a worker would have to keep all that the voters keep, "which makes it a voter". That was wrong. A voter is a node that commits wait for.
And what the voters keep is bounded already: the log is cut where most replicas of every shard have saved.

**Decision.** Three workers append the stream to files of the voters' own format, from the voters' cut on. Voters whose log is short take the entries back, and each store then replays them as after any restart.
The stores no longer have to agree before there is a log, so tails, leaps and quiet entries are gone.

## Who keeps a copy

| Option | |
|---|---|
| Every worker | Simple, but each would write the whole log, and would have to be sent every entry for ever |
| The replicas of one shard | It needs no new placement. But a replica is replaced only after a minute, and those three may be the very workers that stop first. The fourth is then ahead of every copy, which is the bug |
| A list in the cluster's state | One more thing for the controller to keep right, and to race with |
| **The three oldest members that are up, by zone** | A function of the placement. A copy holds half a minute of entries, so it can be replaced at once |

That still left workers that all get SIGTERM together: no member is up, the copiers exit, and another worker saves a few idle entries more. Leaps used to cover that.
So a worker for whose position no copier vouches writes a copy itself before it flushes, and a worker that stops first halts its stream. Such copies are short, so the voter chains copies that overlap, and windows too.
A copy with a gap is then no special case: it is a chain that does not reach the stores.

A new copy starts at the last position that another is known to have, and the cut reaches it within half a minute. Fetching the rest from the voters at once would load them whenever a copier fails, and would be too slow for a worker that is stopping.
It is fetched only if the cut stands still for 30 s, which is when it matters: most replicas of some shard are then down.

## What is copied

The stream has only a proposal's entry, and not its refusals or its notes on locks. To fetch whole proposals from the voters would send every byte to those workers twice.
So the copy has the bytes that arrived, marked `is_from_stream`, and a voter's history of verdicts starts after the last such entry. A commit request from before then has an unknown outcome, as it had when the log started anew from a head.
Without the mark, a request that had been refused could be accepted when a duplicate arrived.

## Where the first argument was wrong

It went: the cut is where most replicas have saved, a copy reaches from the cut to every flush, so every shard can be replayed to the copy's end.

- *It assumed intact workers.* A store on an old disk loses a shard at an entry that moves it to a disk which is lost, or at a staged write whose rows it lacks. The log cannot take entries back, so the voter reads them twice: once to see how far every shard can come (`voter/restore/replay.rs`), and then to append that many.
- *No wait keeps every flush behind a copy.* Entries go on arriving during the wait, and RocksDB also flushes by itself. So a store that crashes can be up to one sync, 100 ms, ahead of every copy. That is detected, and force gives up those entries. A periodic flush makes it unlikely by having the copy synced again while the engine writes.
- *The cut need not wait for a copy.* A copy that falls behind the cut has nothing that a shard needs, and starts again. The cut waits all the same, so that a later reader of the copy finds no gap, but only as it would for a slow replica, and not at all for a copy that has stopped growing.

## During an upgrade

Copies began at format 4 at first, like anything new. An independent test showed that upgraded workers then had neither a tail nor a copy, for as long as one node was kept on 0.3, and that intact workers needed a backup.
So they are kept in any format: 0.3 ignores the folder, and a copier of 0.3 refuses the request, which makes the asker keep its own copy. The extents go by a request of their own, which 0.3 refuses too.
Only the entries that a voter makes from the stream need format 4. Before the raise it takes them only if no saved position will do.

## Room

A copy must not turn writes away on a small disk. It grows to an eighth of the room that is left, and is removed at a quarter. Half of the reserve counts as room, so that full workers, whose log has only idle entries, still have a copy.
Each cut begins a segment. Otherwise an idle copy would hold 16 MiB of dead entries.

## Measured

Three voters and five workers, under six writers of 20 rows a statement, about 600 statements a second, on four shared cores with a test build. Each time the voters' folders were emptied.

| The workers | Acknowledged statements lost | |
|---|--:|---|
| kept running | 0 | no force |
| all got SIGTERM at once | 0 | no force |
| were all killed, three times | 17; 13; 3 | forced, since nobody can vouch for the last writes; only the last ones, and no statement in part |

The cost at 50,000 writes a second has not been measured. For each entry a copier takes one more checksum and makes one more copy of the bytes.

## Tests

`crates/weir/tests/disks/log_copies.rs` has real workers. The scenes are `workers-far-apart`, `failed-copiers`, `stuck-copies`, `given-up-copy`, `gap-in-copies` and `mended-gap`, and four of them catch a planted bug each. `--lose-the-log` ends a run of random faults with such a recovery.

`failed-copiers` at first caught `FlushPastEveryCopy` by luck. With four workers in three zones, two have every shard. If one of those flushed last, the others were filled from it, and no copy was needed. In a second round the spare, which lacks shards, now flushes after all others have stopped. That catches the bug in 8 of 8 seeds.
One old test expected an `UPDATE` to be lost because it was staged. It never was staged, and is now recovered; the test makes a staged `COPY` instead.

## What the fixes cost

Release 0.3 and `ba544971`, which has the copies, the ids and the split of `Cells`, took turns at `SCALE=50 scripts/site --warm-up 50 --seconds 20`. Both were unguided, on 8 of 32 EPYC cores.

| Reads/s (µs a read) | Warm-up run, on a quiet host | Three runs, on a noisy host |
|---|--:|--:|
| 0.3 | 65,400 (122) | 32,387 (243); 51,683 (154); 39,572 (201) |
| `ba544971` | 60,129 (132) | 40,269 (196); 27,700 (285); 44,958 (177) |

That decides nothing: the medians are equal, and the one quiet pair is 8% slower. No checked answer was wrong or stale, and both sides failed 2 to 7 requests in each run. It should be repeated on a quiet host. The copies' cost at 50,000 writes a second has not been measured.

## Finding the cut

Each worker with a copy fetched a voter's base every 5 s, to cut the copy there. A base has the whole catalog, which took about 10 ms to decode on a thread that serves clients, and was then encoded again on that thread.
To decode it on the blocking pool would only move that work. The worker has the same states in memory, so it now keeps one every 5 s, asks a voter for the position alone, and cuts at its last one up to there.
So a copy is up to 5 s longer. It still fetches a base while its copy is too new to reach the cut, and once after a start. The encoding is on the blocking pool. The gain was not measured.
