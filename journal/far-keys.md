# A write names the keys that it can reach

**The problem.** A vote changes the ranking of its story's topic, and the vote's row has no topic. So every worker that held any topic's ranking joined every vote to its story, only to find that it did not hold that topic.
A write has seven rows to work out, and 48 workers did each 26 times. It cost every worker 21 to 40 µs, which at 50,000 writes a second is one or two of its cores, however many workers there are.
[Hints](hints.md) had spared the workers the lookups for that, but not the joins.

The argument that dropping a change is safe is at the top of [`far/mod.rs`](../crates/dataflow/src/far/mod.rs). This page has the choices and the figures.

## The options

| Option | A write at a worker that it does not concern | |
|---|---|---|
| Each worker follows the path itself, in its mirrors | Two lookups, of 0.6 to 1.3 µs each. With no room for mirrors, two remote ones | The simplest, and needs no widening. But it is over the goal of 1 µs before any test, and a small worker would cost what it did. Argued |
| A worker that holds a topic puts all its stories in its filter | One test | Memory and a key's first read grow with the rows beneath it. Argued |
| Sharded operators, or a second stream of derived changes | Nothing | A read of one's own write would wait 12 to 28 ms for it. Modelled |
| Each change carries the keys at the end of its paths | A test for each key | The design that was modelled. Its keys belong to a change, so a redone update, a refresh and a rewrite each need a rule, and widening recurses through other changes' keys |
| **Each write carries where each hop led, and from which value** | A probe of a small table for each hop, and a test for each key | Chosen |

A note such as "at position 90, story 7 has topic 3" is true whatever becomes of its write. So an update that the leader redoes, and a transaction that is refreshed, need no rule at all: a value that is new has no note, and is unknown.
Widening is one sentence for one hop, and paths of any length follow from it. And any gate can use a note, so a join drops the changes of groups that another operator has wanted.

**Which paths gateways follow** was the second choice.

| | |
|---|---|
| All that the catalog has | A view that nobody reads would cost each write a lookup, against law 13. Most indexes of materializations are never read by key |
| Those of the gateway's own operators, as rehearsals did | With ten topics on 200 workers, nine gateways in ten hold none, and the holders pay for all their writes |
| **Those that some worker has asked for, through the log** | Chosen. A request is a commit with nothing but hints, every 2 s while there are writes. All workers hear it, so one does for all. It describes the path, so nothing is stored and a gateway plans nothing |

Notes go in the entry's old field of hints, from format 4 on. Until then every far key is unknown. With one or two workers nobody asks, since their own lookups cost no more than a gateway's (argued).

**Not carried:** the counts that rankings sort by. Only a key's holders need those now.

## Measured

Single runs of the hard site with 20,000 accounts, on four or five cores of a machine with a load of 60 to 130. Trust the counts: a time is a profile's share of all processor time for a write. The clusters of 16 and 48 were saturated, and their workers shared the processor's caches.
The later builds also have the rule of upkeep and the first segments, and those with owners have counts in memory too, so only the first pair shows far keys by themselves.

| For a write, on all workers | Build | Operators' cost | Their lookups | The gateway's | Bytes at each worker | Following, µs | Hints, µs |
|---|---|--:|--:|--:|--:|--:|--:|
| 16 workers, 1,000 writes and 1,000 reads a second | `0aaccf10` | 224 | 3.5 | 0.46 | 70 | | |
| | Far keys alone | 211 | 3.2 | 1.05 | 71 | 436 | 35 |
| 16 workers, 2,600 writes and 800 reads | `0aaccf10` | 165 | 3.0 | 0.26 | 58 | 279 | 51 |
| | With upkeep | 108 | 1.5 | 0.78 | 66 | 238 | |
| | `e885b022`, with owners | 111 | 1.2 | 0.55 | 66 | | |
| 48 workers, 1,000 writes and 500 reads | `0aaccf10` | 233 | 3.0 | 0.16 | 58 | 734 | 52 |
| | With upkeep | 293 | 7.9 | 1.03 | 71 | 766 | 39 |
| | With the first owners | 243 | 5.6 | 1.10 | 71 | 618 | 30 |
| | `e885b022`, with owners | 186 | 2.6 | 0.90 | 79 | | |

Both runs of `e885b022` fell 10 s behind their load, and requests failed. Compilers took about a fifth of their cores, and they began 20 to 25 s after a start. The cause was not found, so their times are left out.

**By themselves, far keys gain little on this site at this size,** and until there were owners, 48 workers made more lookups than with hints. They do name the keys: 5% of paths were unknown, in a run whose catalog kept changing. A vote names one topic, one author and two tags.
But writes land on the few keys that are read most, and most workers held those. With 16 workers, before there were owners:

| | Operators | Their cost for a write |
|---|--:|--:|
| Whole keys. The front page was followed by 12 workers | 24 | 101 |
| Keys with a gate. The two dearest, over stories and votes, made 3.7 patches for 0.37 votes | 115 | 252 |
| Keys that no path reaches. All were a constant, or shared their operator with a whole key | 7 | 2 |

So far keys make a worker's cost follow what it holds, and the rest depends on how few workers follow a busy key. `laws.rs` shows the first half: a vote in another topic costs 3 or 8 workers no row and no lookup.

**What every worker pays, whatever it holds,** in µs for a write, in the second run of 16 workers. Entries had 26 writes, where they would have 500 at the full rate, and the part of these that is an entry's was not separated.

| Remembering changes on paths | Reading and widening notes | The sieve | Tests for tables' cells, with their digests | All | Goal |
|--:|--:|--:|--:|--:|--:|
| 0.8 | 0.4 | 0.9 | 1.1 | 3.2 | 1: **missed** |

The roofline is about 0.3: five values, each hashed and tested with one prefetched miss of the cache. The first column includes the first touch of the entry's rows.

## What failed, and wrong guesses

- **A follower that fell behind lost its far keys.** Its next batch was longer than the sieve takes, and than the ring of 8,000 recent changes, so each write cost more just when time was short. Batches now end at 4,096 rows, and the ring goes by the size of the cache. Found by arithmetic, and not seen in a run.
- **One whole ranking hid the paths of all others.** The groups beneath it have no gate, so the worker asked for no path from the votes, though the joins above had gates.
- **Sieving for operators that catch up** cost as much again as the follower's own sieve (23 µs against 24), since it tests for the whole graph. It is now done only for 16 or more.
- **A gate made at most eight tests,** and beyond that let everything in. The groups of votes have more consumers than that. The limit is now on ways, which are few.
- **NULL needs lines of its own in the filter.** Every path names it, so one false positive would have opened a gate for good.
- **Random histories missed three planted bugs,** or could not make their events: a note from before a load, a note that is younger than its flow, and a replay that overlooks a family's test. Each has a history of its own.
- The simulator's scene of following has every worker read every key, so its gates drop little. `far-keys` gives each worker its own.

## The plain write

Nothing here was changed. Four workers at 6,000 writes a second, 60 in an entry, in rough µs for a write on all nodes:

| | | What was found |
|---|--:|---|
| Gateway, with 29 for its sockets and 12 for far keys | 180 | Flat. Running the statement is 40 and its lookups 10 of those, so a short path for one row could save about 30 |
| Replicas: memtables 37, segments and the rest 50, compaction 15 | 100 | RocksDB searches its skip list from the top for each key that is not next to the last, and a batch's keys are far apart. So sorting should gain nothing. Argued |
| Voters, and the log's part at workers | 70 | The leader's one thread takes about 15 for a write, so **it will be full near 60,000 a second** on such a core. Inserting tokens in tables that miss the cache is the largest part |
| Patching 4.4 cells | 26 | Adding a difference to a group is 2 of those, so patching counts in place would gain little |
| Copies of the log | 3.5 | All syncs, with the voters', were 1% of the processor. So they do not explain a loss of 8% at the peak |

A worker with a copy of the log decodes the whole catalog every 5 s, on the thread that serves its clients, only to learn where the voters' log starts. With 315 views that takes about 10 ms.

## What stands in the way

- Busy keys that many workers follow, above all whole rankings.
- A hop through more than 64 rows is unknown. So each vote for a story with many tags makes every holder of a tag's ranking test all those tags, once for each entry.
- A gateway looks far keys up after the statement has run. Where they are not in its memory, that adds a round trip for each hop to the write.
- A value is tested once for each family of shapes, and a vote should have about a dozen. One test by the value alone would halve that. But keys of different tables would share their traces, and new cells would replay more. Not built.
- A key that is an expression of a column has no gate.
