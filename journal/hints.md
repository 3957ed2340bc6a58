# A write carries its followers' lookups

**Superseded** by [far keys](far-keys.md). `0aaccf10` has this design.

**The problem.** Every worker that holds a key of a ranking needs the story and the count of each vote, and each looked those up for itself: 7 lookups a write on 4 workers, and 27 on 16 ([keepers](keepers.md#what-followers-lookups-cost)).
On six real machines with 4.8M accounts, where few rows are cells, a write cost *each* worker 2 to 9 lookups and 300 to 400 µs. Operators were behind all the time, so plain reads waited 100 ms, and 6,000 writes a second stopped the cluster.

| Option | |
|---|---|
| Test held keys before any lookup, by a filter of the rows beneath them | It does nothing for a ranking of a whole table, or for hot keys, which every worker holds. Argued. |
| Derive each entry once, and send the patches or the lookups after it | A second stream, and operators would always be an entry behind. Patches were 575 bytes a write when tables were stored. Argued. |
| The gateway follows fixed chains of lookups | Cheaper than a rehearsal, but a second account of what each operator needs. Argued. |
| The gateway rehearses the write, for the keys that it holds itself | Built first. The one worker that holds a cold key still waits for its lookups. |
| **It rehearses as if every key were held** | Built, and [later undone](the-cost-of-following.md). |
| Give each rarely read view a few workers, so that the rest follow none of its operators | It cuts the rest of the cost too, and is part of [routing](../docs/routing.md). |

## The design

A rehearsal is an ordinary flow, of one entry that is not real, so a new kind of operator needs nothing for it. A hint is an index, a key, its rows and a position. The leader only joins their bytes.

- **When a hint is true.** Each changed row leaves its position in a table of *marks*, by a hash of the columns that hinted keys go by. All of a key's columns count: by the first alone, each (story, author) of a hot story would always be stale.
- **A row is sent only now and then.** All workers keep the stream's recent hints, so the gateway's own table tells what the others have.
- **A hot count's hint is always stale,** since another vote commits first. But the follower has just worked out that count for the other vote, and keeps it as a hint of its own.
- **Hints do not become cells.** That would cost every worker an insertion, and fill all caches with the same rows.

## Measured

`SCALE=2 WORKERS=8 scripts/site --rate 2000 --reads-per-write 1` on 7 cores, single runs on a machine with a load of 60 to 95. Trust the counts. Times are in µs, on all workers together.

| For each write | No hints | For the gateway's keys | For all keys, with hot counts carried on and a longer wait |
|---|--:|--:|--:|
| Followers' lookups | 6.2 | 1.1; 1.6 | 1.3 |
| The gateway's | | 0.9; 1.1 | 1.8 |
| Operators left behind | 0.47 | 0.03; 0.23 | 0.003 |
| Bytes of log | 53 | 101; 103 | 125 |
| Following | 743 | 600 | 577 |
| Rehearsing | | 184 | 252 |

So on small data, where cells answer most lookups, hints cost 8 workers slightly more than they save. On the real machines' data, a follower's lookups were 3 to 10 times as many. **They are sent from six workers on.**
A rule that adapts was argued: but while hints flow, no cells gather, and nobody can tell what doing without would cost. The followers' remaining lookups are mostly those of changes that fan out beyond a rehearsal's allowance.

## The rest of following

- **Traces.** A new cell needs a private flow if its key's trace is recent. There were 16,384 traces, so an operator that was a second behind would find them all recent. Such flows were half of following in the collapse on real machines, which was not reproduced on one.
  Each line of the filter now has two, and the filter no longer stops at 16 MiB, where it would have passed nearly every change on a large worker.
- **Waiting.** An operator was left behind after 4 ms, which is two round trips on those machines, and then every miss over it waited. The others now wait for up to 25 ms, unless a read needs the new position.
- **Lanes.** At 8,700 writes a second on one worker, following still cost 50 µs a write apart from lookups, so one thread could not pass 20,000 a second. Operators are now divided among threads when a batch costs over 3,000 rows.
- **What groups can see.** A change to an account's reputation reached each of its votes, though the view only tests `reputation < 100`. Partners are now compared by the expressions above the join.

- **Referrers among groups.** A ranking whose root is a table of groups found a story's rows by computing the join, counts and all, for each vote. The groups now get an index, which takes no room, so the list can be a cell or a hint.
- **Digests.** A row's key is tested from its primary key or its root's row, and no row of the join is made for that.
- **Rent** now counts the upqueries for a group's old row. One view had spent 700,000 rows on those, and been charged 15,000.

These were not measured one by one. Together, against the build from before windows were mended, with other changes to reads in between:

| For each write, before; after | Followers' lookups | The gateway's | Left behind | Following, µs on each worker |
|---|---|---|---|---|
| 4 workers, 4,000 writes and 1,600 reads a second | 2.1; 2.1 | | 0.19; 0.007 | 66; 59 |
| 4 workers, 390 writes and 15,000 reads | 7.2; 6.3 | | 0.13; 0.011 | 242; not profiled, but all processor time was the same |
| 16 workers, 1,500 of each, 10,000 accounts | 9.3 and 8.9; 1.7 | none; 1.3 | 1.6 and 2.4; 0.011 | not profiled; 62, and 191 once for hints |

**So lookups hardly grow with the cluster any more, but a worker's own part has barely fallen.** A worker that holds the hot keys of all views works out about 40 rows' worth for a write, and patches one or two cells.
The goal of 2 µs needs each worker to follow few operators. No other schema than the site's was measured.

## What gained nothing

Both are in the commit that added hints, and the next takes them out. Four workers, 4,000 writes and 1,600 reads a second:

| | Cells patched for a write | All processor time for a read, µs |
|---|--:|--:|
| As before | 7.2 | 2,479 |
| A light cell is dropped after 7 to 18 unread patches, and not 48 | 6.9 | 2,518 |
| The follower also rests for up to 16 ms between batches, unless someone waits | 6.0 | 2,463 |

A wrong guess was that an entry's fixed cost dominated. A write cost each worker 74 µs at 2,000 a second, and 77 at 8,700 on a lone worker with five times the data. The profile is flat: no function has 6%.
