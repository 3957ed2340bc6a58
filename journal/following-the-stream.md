# Each worker keeps its own keys exact, from the tables' changes

**Partly superseded** by [the rule of upkeep](the-rule-of-upkeep.md), which replaced rent, and by [workers apart](workers-apart.md), which ended most replays.

**The problem.** A materialization has no rows in the store and no changes in the log ([partial-state](partial-state.md)). An upquery can compute any key of it, but an answer
that rests on the rows beneath a key is lost with each change to any of them. A story that gets thousands of votes a second would be counted again for every read.
So a computed key must become a cell, and something must work out how that cell changes, from entries that have only the tables' rows.

Every figure here is from a 32-core machine that other work kept at a load of 50 to 120, in single runs. Trust the counts and the shares, and allow the times a factor of two.

## The design

**An operator holds no rows.** It can do two things: list the primary keys of its rows that may have changed, and give one row as it is at some position. Its consumers pull what they need.
So a change to a hole is dropped as soon as its key is known: for groups of a table before the row is decoded, and for a ranking after one lookup, of the story, and before that of its count.
Noria pushes each change through every operator, and drops it at a hole in that operator's own state. Here the only state is the cells, so an operator that nobody reads is not in the graph at all.

**Lookups are made before the batch, and patches for each entry.** The cells are still at the old position while operators work, so most lookups are reads of them. The batch's own changes are laid over what comes.
Many entries thus share two or three rounds of lookups. A row that comes to refer to a partner within the batch is in no index at the old position, and is remembered as a *newcomer*.

**Groups send differences, and not rows.** A cell whose order is that of the groups' key has the old row already, so it is patched with no lookup. The values that a `min` or a `max` loses and gains are netted first:
an entry holds many commits, and one may add what the next takes away.

**A ranking shows its readers only the rows that they asked for.** The rest of its `2k + √n` are a reserve in a tree, whose changes end no version and cost no copy of the head.

**A new cell misses no change.** The follower leaves a trace of each key that it tests, and a cell is counted in the filter before it looks for one. With no trace it goes straight in.
Otherwise its hole gathers the changes from then on, and a private flow works out those that were dropped. The same private flow moves a key between two positions for a keeper, and lays a transaction's writes over one.

**An operator that waits 4 ms is left behind.** Its cells' slots name its frontier, so an answer over it is known to be true that far, and is still a hit for a read whose floor that meets.
Cells keep the versions that are true where it is, and it joins a later batch with all the entries that it has missed.

**Rent.** An operator is credited with what computing its cells cost, and charged for its tasks and lookups. When it runs out, one pass over the cache adds what its cells have saved since. If that is not enough it is evicted,
and its upqueries must cost as much as it lost before it is tried again.

## Argued, and not built

- **Coalescing a batch into one change.** It is less work for a busy key, but the cell would be true only at the ends of batches, which differ from worker to worker. A story that rises and falls within one would end no version,
  so an answer would claim positions at which it was false, and a transaction can read at any. A keeper's copy could not be joined to another worker's changes either. An entry already coalesces its own commits.
- **Ending an operator's versions when it falls behind.** That needs no frontier. But on the hard site an operator falls behind about 90 times a second on each worker, and every answer over it would be computed again.
- **Keeping each operator's recent output,** for new cells to catch up from. That output would have to be complete, so no change could be dropped early.
- **A queue of changes for each operator that is behind.** Operators are functions of the entries and the old position, so one that is behind works out its sources' changes again, and needs only the stream's window.

## What each change gained

The processor time of following, on all four workers, in µs for each write of the hard site at scale 1. That is `PROFILE=1 scripts/site --warm-up 10`, whose caches are still filling.

| | 40 reads a write | 1 read a write |
|---|--:|--:|
| As first written (`9af74a4d`) | 1,491 | |
| Each operator planned once for a catalog, and state only for those that an entry affects (`085dbcf9`) | 617 | 216 |

The first build spent a third of its time building the graph again, whenever a shape came or went, and a sixth on operators that the entry did not touch. Other changes to reads came between the two builds, and raised the rate of writes from 563 a second to 1,002.
The second column is lower because an entry then has 40 writes and not 10, and what an entry costs is probably mostly misses of the processor's caches.

Three later changes were measured only together, and not on the site: both sides of a row worked out at once, with one patch of a cell for a batch (`a03e1cc5`); referrers by upquery (`9e796aec`); and rarer passes for rent.
The load below has 20,000 stories and three views: their counts, a ranking of each topic, and each author's karma. `pgbench` inserts votes through 96 connections to each of four one-thread workers, beside a reader of those views.
It shares eight cores with them and three voters. The last build also has other changes, to the cache and the store.

| Votes for | A second, before; after | Following, µs a vote on each worker, before; after |
|---|---|---|
| stories whose counts are holes, with no ranking or karma kept | 26,117; 21,968 | 0.8; 1.0 |
| one story, whose count, rank and karma are kept | 25,808; 25,859 | 1.5; 1.7 |
| any story alike, with every topic's ranking kept | 14,221; 17,758 | 19; 17 |

So they show no clear gain there. The last row is the cost of lookups, since nearly every story is cold at first.

The seven shapes were run with `lanternpost shapes --short`, against one build with stored tables (`f0f768c6`, which had both designs). Most runs were limited by the load's own core.

| Peak reads/s | Stored tables | Following, at `f0f768c6` | Following, at the end |
|---|---|--:|--:|
| `count` | 98,800 | 105,009 | |
| `hot-partner` | 91,716 | 113,976 | |
| `ranked` | 103,964 | 118,664 | |
| `first-page` | 103,112 | 119,578 | |
| `charts` | 133,199; 95,834 | 95,697 | 94,972 |
| `merge` | 47,851; 53,586 | 37,958 | 62,886 |
| `ranked-merge` | 74,778; 66,234 | 40,413 | 80,712 |

Three shapes seemed to lose over a tenth at first. But `merge` has no materialization, and `charts` differed as much between two runs of one binary. The last column has faster fills too, so it flatters following.
**That none loses a tenth is thus not shown.** The slowest cold read of `ranked-merge` rose from 29 and 43 ms to 753 and 529, since its rankings are now computed by their first readers.

## What went wrong

- **A wrong guess: that operators came and went by rent.** Fifteen were evicted a second, but following cost a fifth of what it would have taken to run them out of credit. They were giving up: no index led from some partners to their referrers,
  since only indexes on disk are made for upqueries. Those referrers are now found by an upquery, and an operator that gives up is fined.
- **Two recursions without end,** both found by the simulator as overflows of the stack. Moving a group that had lost a value looked up that same group at the older position, which moved it.
  And while both designs existed, a stored table was taken for an operator.
- **A hole could miss one change.** With no trace, it took itself to have all the changes up to where the follower had *begun*, and dropped one that was tested a moment later. That was found by reading.
- **A group's later changes are not enough.** An operator that has dropped one of a batch's changes to a key cannot work out that key's row for the later ones. So a new cell asks for no trace since its operator's position, and not just its own.

## How it is tested

`operators/tests` runs 18 operators against recomputation, at every position, with keys that come and go and answers that come late, out of order or not at all. `--keeping churned` makes a whole cluster do the like.
The simulator's scene `following` reads a key of a view and of its unmaterialized twin in one statement, beside writes, migrations and crashes. It catches each of eight planted bugs within two seeds.

## What is left

- Following works on unpacked values, and allocates for each row. Packed rows would perhaps halve it.
- A flow holds all its changes at once. An operator whose share passes an eighth of the cache is evicted, where it could take a large entry in parts.
- An operator that is behind needs the stream's window, and is evicted if several very large entries push it out.
