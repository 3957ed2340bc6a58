# Counts and rankings are tables, changed in the same entry as the write

**Partly superseded** by [partial state](partial-state.md). The planner still makes these tables, but they have no rows on disk or in the log.

**The problem.** A miss must not count a video's likes, or rank a topic's videos. So the counts must be stored, and an index by (topic, likes). That index lives
on other shards than the likes do, and it must be exact at every position, since a read joins it to other tables there.

## Who works out the change

| | Work for one like | Reading your own write | After a crash |
|---|---|---|---|
| Each replica of the ranking follows the stream, with its own map of counts | once for each replica of each order | at once | each map is one more state to copy and repair |
| The counting shard sends its changes on through the tree | once, and coalesced | after another trip through the tree | a second stream, with its own positions and failover |
| **The writer derives it, and it goes in the same entry** | a lookup or two at the gateway | at once | nothing new: they are tables |

The first two were the proposals. The third was chosen by argument, and [measured only afterwards](#the-three-measured), when it proved the costliest. It won because it adds no protocol. A stored
table has shards, replicas, indexes, snapshots and repair because every table has, and a transaction that reads one records its keys as it would any other's.

Its costs are real. A write waits for one round of lookups for each level of stored tables above it. The log carries the stored rows, before and after, to
every worker. And every writer of a hot count would conflict with every other.

## The three, measured

We had meant to build a prototype first. **It was built after the real layer, so it tests the choice and did not make it.** It is `tools/prototype` at `4de6d95`,
and has since been removed.

```
cargo run --release -p weir-prototype -- feeding
```

It is one process, with workers as plain structs, real encoded messages, and B-trees in memory for stores. The data and traffic are those of the shape `ranked`: nine
likes to one upload, on 40,000 or 400,000 videos. Each worker gets 5,000 statements a second, and entries are 6 ms apart at 4 workers and 10 ms at 50. After 50,000 writes
every replica is compared with a recomputation. Each design changes a video once in an entry, however often it was liked there.

- *Follow* is the first design above. All of a worker's rankings share one map.
- *Tree* is the second. One record serves every ranking, and it rides down with a later entry.
- *Entry* is Weir. With five rankings it has five stored joins, which is its worst case: a ranking reuses an older join only if that has all its columns.
- *Lean entry* is Weir with two changes. The rankings share one stored join, and its row is looked up in the same round as the count.

Figures are for one write, at 40 reads a write, and are medians of three seeds. Times are of the processor, for the small and then the large data. The machine was busy, and
the three times typically differ by a third, so trust the counts more. Those are for the large data, and within a tenth of the small's. A packet is one send to one node, and
costs no time here. Hops are the messages that pass one after another before the writer can read its write. With nothing stored, a write takes 13 bytes of the stream,
3.4 packets and 4 hops at 4 workers, and 2.8 packets and 4.8 hops at 50.

| Rankings | Workers | Design | Busiest worker, µs | Leader, µs | In all, µs | Stream bytes | Packets | Store lookups | Store writes | Hops |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 4 | follow | 0.79; 1.7 | 0.14; 0.15 | 3.0; 6.2 | 13 | 3.4 | 2.7 | 8.4 | 4.0 |
| 1 | 4 | tree | 1.1; 1.6 | 0.21; 0.14 | 4.3; 5.7 | 24 | 4.7 | 3.6 | 8.4 | 6.0 |
| 1 | 4 | **entry** | 1.2; 1.9 | 0.77; 0.87 | 5.3; 8.0 | 46 | 4.4 | 2.0 | 11 | 5.0 |
| 1 | 4 | lean entry | 1.3; 1.9 | 0.89; 0.89 | 5.7; 7.8 | 46 | 3.9 | 2.0 | 11 | 4.5 |
| 1 | 50 | follow | 0.17; 0.36 | 0.10; 0.12 | 3.8; 7.3 | 13 | 2.8 | 2.4 | 7.6 | 4.8 |
| 1 | 50 | tree | 0.24; 0.39 | 0.13; 0.13 | 6.6; 9.3 | 22 | 3.6 | 3.3 | 7.6 | 8.8 |
| 1 | 50 | **entry** | 0.28; 0.40 | 0.70; 0.71 | 10; 13 | 42 | 6.6 | 2.0 | 10 | 8.6 |
| 1 | 50 | lean entry | 0.37; 0.43 | 0.93; 0.75 | 13; 13 | 42 | 4.7 | 2.0 | 10 | 6.7 |
| 5 | 4 | follow | 3.5; 6.9 | 0.17; 0.17 | 12; 25 | 13 | 3.4 | 2.7 | 31 | 4.0 |
| 5 | 4 | tree | 4.2; 6.1 | 0.25; 0.18 | 15; 22 | 24 | 4.7 | 3.6 | 31 | 6.0 |
| 5 | 4 | **entry** | 6.5; 9.8 | 2.3; 2.4 | 25; 38 | 127 | 4.4 | 6.0 | 46 | 5.0 |
| 5 | 4 | lean entry | 3.9; 7.0 | 0.98; 1.1 | 15; 26 | 47 | 3.9 | 2.0 | 34 | 4.5 |
| 5 | 50 | follow | 0.75; 1.3 | 0.14; 0.17 | 14; 28 | 13 | 2.8 | 2.4 | 28 | 4.8 |
| 5 | 50 | tree | 0.85; 1.1 | 0.14; 0.12 | 17; 23 | 22 | 3.6 | 3.3 | 28 | 8.8 |
| 5 | 50 | **entry** | 1.4; 1.9 | 2.0; 2.1 | 42; 59 | 116 | 6.6 | 6.0 | 42 | 8.6 |
| 5 | 50 | lean entry | 1.1; 1.3 | 1.2; 0.96 | 26; 31 | 44 | 4.7 | 2.0 | 31 | 6.7 |

At 4 reads a write, entries are fuller and more changes merge, but the designs compare much as before. These are follow; tree; entry; lean entry, on the large data.

| Rankings | Workers | Busiest worker, µs | Leader, µs | In all, µs | Stream bytes | Packets | Store writes |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | 4 | 1.4; 1.4; 2.2; 1.7 | 0.13; 0.13; 0.89; 0.70 | 5.2; 5.2; 8.9; 6.9 | 13; 23; 44; 44 | 2.2; 2.3; 3.2; 2.7 | 8.0; 8.0; 11; 11 |
| 1 | 50 | 0.29; 0.24; 0.34; 0.34 | 0.09; 0.08; 0.91; 0.69 | 5.8; 5.9; 14; 11 | 13; 20; 37; 37 | 2.1; 2.2; 5.9; 4.0 | 6.4; 6.4; 8.8; 8.8 |
| 5 | 4 | 7.4; 6.1; 10; 6.4 | 0.24; 0.14; 2.0; 1.2 | 27; 22; 38; 25 | 13; 23; 122; 45 | 2.2; 2.3; 3.2; 2.7 | 30; 30; 44; 33 |
| 5 | 50 | 1.2; 0.89; 1.6; 1.3 | 0.11; 0.10; 1.9; 0.84 | 26; 19; 50; 30 | 13; 20; 99; 38 | 2.1; 2.2; 5.9; 4.0 | 24; 24; 36; 26 |

| Memory and disk, on the large data | Follow | Tree | Entry | Lean entry |
|---|--:|--:|--:|--:|
| Maps in memory, MB in all: one ranking; five on 4 workers; five on 50 | 44; 44; 113 | 0 | 2.7, at the leader | 2.7, at the leader |
| The same on the small data | 5; 5; 13 | 0 | 2.7 | 2.7 |
| Stored rows and index entries, millions with replicas: one ranking; five | 2.2; 7.0 | 2.2; 7.0 | 3.4; 13.1 | 3.4; 8.3 |

**By cost alone, Weir chose the worst of the three.** Against the tree, with one ranking, it has twice the stream, a third more store writes and, at 50 workers, about twice
the packets. With five it has five times the stream, half as many store writes again, and about twice the time in all. Its leader does 4 to 22 times the work, and that is the one
thread which cannot be divided: 2 µs for each of 50,000 writes a second is a tenth of a core, in a model whose rows are far cheaper than Weir's. The leader derived 2 to 3% of the writes
again at the lightest load, and 31 to 40% at the heaviest.

We had also counted on reading one's own write at once. But at 50 workers the two rounds of lookups take as many hops as the tree's detour, 8.6 against 8.8. The tree is still later, since
it waits for another entry, and for the slowest worker's report.

We keep the choice, for reasons that the model does not price. *Follow* puts no change of a ranking in the stream, so only its replicas could keep a cell of it, and its maps grow with the
data. In *tree*, a ranking is exact only as far as every shard has reported, so one slow worker holds back every ranking until another speaks for it.

**Most of the gap can be closed within the choice.** Neither change has been made.

- *Look a count and its ranking's row up in one round.* They have the same key, and so the same shard. At 50 workers that spares 1.9 packets and 1.9 hops of each write, whatever the number of rankings.
- *Give the rankings of one table one stored join.* With five, that takes the stream from 116 bytes to 44, the leader's time from 2.1 µs to 1.0, and store writes from 42 to 31. The price is that
  a ranking by a new column must widen that join, and so build it again.

## Hot counts

The gateway sends the rows that it went by. They are not reads: if one has changed, the leader runs the same pure function again on the newer row, which it
has because it saw it go by. This is [redoing at the leader](redoing-at-the-leader.md), for derived rows. The changes of one entry to one row become one.

The leader has no store, so two questions cannot be redone: the next `min` when the least row goes, and which rows refer to a changed one. Those are
ordinary reads, and conflict.

## When a write cannot be followed

A change to one row may change thousands of stored rows, or make an expression fail. Refusing the write would let a view fail it. So the stored table is
*suspended* in the same entry, views fall back on a plan without it, and it is built again after a pause that doubles. That makes a stored table a cache in
the strict sense: losing it costs time only. To keep this rare, what is likeliest to fan out is stored only for
[a read that has proved wasteful](plans-for-real-views.md).

## Building

One procedure builds a new table, a suspended one, and one whose source was truncated or bulk loaded. Writers keep the table in step from the start, so the
error in each row stays the same, and a builder can measure it at one snapshot and add it at any later one. Only two builders adding the same error would do
harm, and the leader refuses the second.

- We first corrected a `min` by replacing it if its row had not changed since it was measured. A hot group's row always has, so the build would never have
  ended. A correction now looks the value up, as a delete does.
- An independent reading found three wrong answers in the first version. A group that lost its rows between the pass over the stored table and the pass over
  its source was in neither list, so both are now listed at one snapshot. The leader could redo a join with a row of a table that had since been truncated.
  And a `min` whose filter failed was stored as NULL.
- Creating the 300 views of the site, at 20,000 accounts on 5 cores, takes 105 s where the first design took 12. We blamed the throttle, which took a build's
  own corrections for clients' writes. That was a bug, but mending it only brought the time down from 160 s. The rest is work: the workers are busy throughout, and
  each reads 12 million rows. Every view waits for its own tables, and each table is a pass over its source and a write of every group through the log.

- A pass first listed the keys of the table and of its source, and then looked each up at a later snapshot. So it read each row twice, with a seek for each group. Now one scan of each
  is merged at a single snapshot. Errors add up, so the merge need not even be complete: groups by an expression, which come in no order, are corrected in parts once they fill 8 MiB.

## What a write costs

The easy site's 300 views, at 20,000 accounts, have about 200 stored tables with 5.6 million rows, where its own tables have about a million. A vote changes 21 stored rows and
about 33 index entries, on each of three replicas. Six of those tables are whole copies of the votes, joined to profiles or stories only so that a sum above them can be kept.

We profiled all nodes while that site was only written to, and while its views were created.

- The gateway derived all the changes again after each round of lookups, up to five times. It now goes on from the tables that were waiting.
- A ranking's row is asked for with its count, and a new row's partners with that row. So a like takes two rounds of lookups where it took three,
  which matters only where the rows are on another worker.
- The leader derived everything again if any row was outdated, and a count of all votes always is. It now redoes only the tables above the outdated rows.
- `count(id)` and `count(*)` had a table each, and so had what was joined to them. They now share one.

The two versions then ran side by side, on four cores each of one overloaded machine, once. Times there are about twice those of a quiet one, and differences of a tenth may be chance.

| Processor time of all nodes, unless it says otherwise | Before | After |
|---|---|---|
| creating the 300 views, s | 521 | 418 |
| the same by the clock, s | 168 | 142 |
| the same, millions of rows read from the store | 23.6 | 15.5 |
| a write of that site, at 800 a second, µs | 3,660 | 3,240 |
| a write under `count`; `ranked`; `ranked-merge`, at scale 0.1 and 4,000 a second, µs | 367; 503; 522 | 360; 492; 512 |
| creating those three at scale 1, on three cores, by the clock, s | 19; 27; 33 | 15; 24; 31 |

So the gain is a fifth of a build, a tenth of a write under many views, and nothing under one. At these rates much of a write's cost is its entry's, and compactions.
Against the cost of applying the entries, which did not change, deriving fell from 1.6 times to 0.7 in the site's profile.

We had expected planning on each write to matter. It is 3% of a write, under 300 views or under one ranking. Sibling rankings were already shared, and an entry already changed each
stored row once. What is left is mostly RocksDB: its writes, lookups and compactions are about a third of a write, and half of a build.

So the next gain must come from fewer rows. **A join that only feeds an aggregate need not be stored:** a changed root can look its partner up, and a changed partner its roots. That would
spare nearly half of the site's stored rows, and over half of its 9.6 million index entries. It was not built, because such an aggregate could no longer be built a shard at a time from one index.

One table of the easy site is suspended by its ordinary traffic: flags joined to profiles, when the account that has raised over 256 flags changes its profile. It is rebuilt, and suspended again,
at growing intervals. The hard site has one more, which is made while it runs, and which we did not identify. A worker now logs each suspension.

## What it does not do

Every group is stored, not only the heavy ones. A shared table keeps an aggregate after the last view of it has gone. Sibling aggregates that differ by a filter each have a table; sibling rankings that differ by a constant share
one. A large `COPY` or a `TRUNCATE` has the tables above it built again in full.
