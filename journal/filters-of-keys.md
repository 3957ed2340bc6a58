# Filters of keys

**Superseded:** filters were taken out again, since no gain could be shown and each way to lack a key is a wrong answer. Their code is in `d4449440` and `b8966fc3`.

**The problem.** Where memory does not hold all that is read, the fills that go to a replica are the dear ones. We counted by view and by index, with counters that were not kept.
This is the site at 200,000 accounts on 16 workers of 384 MiB, which shared seven busy cores. So trust the ratios.

| Fills that | Share of fills | Share of their time | µs each |
|---|--:|--:|--:|
| had all at hand | 74% | 35% | 73 |
| read this worker's files, and did not wait | 14% | 22% | 244 |
| waited | 12% | 43% | 542 |

**Of the remote lookups 32% found nothing, and of those in files 30%.** Replies to a comment and ratings of a comment were half of the first. Their indexes are too large to mirror, and most comments have neither.

## The design

A *filter* is a Bloom filter of the first columns of one shard of an index, at twelve bits a key (`store/src/segments/filter.rs`). It takes a segment's place in the two functions that read a list, and says only "no rows".
So fills, keys in place, counts, operators and writes all use it unchanged. An answer rests on the key's hash in the table of changes, as it does for a resident key.

| Option | |
|---|---|
| A segment with its keys and no rows | Exact, and deletes would free it. But a key takes about ten bytes in a page (argued) |
| A filter that can delete, such as a cuckoo filter | It must know when a key's last row goes, which takes a count for each key (argued) |
| **A Bloom filter that only grows, and is loaded again once its keys have doubled** | Chosen. One word is read for a lookup. A key may be added twice, so a copy needs no stamps |

A home scans its disk for a filter, and the others copy that in one reply (`store.filter`, from format 5). Filters are wanted only while some segment is refused room, so a worker that holds all it reads has none.
A filter's uses are the lookups of one column that found nothing. The rule weighs those by the byte, beside the segments.

**The rules for full memory would have kept every filter out,** which we found by working through the full size. A load must make up within a minute for the whole segment that it displaces, and one of unknown size has only what is free.
Our first answer was to let any denser filter displace a segment. Small workers then kept loading: up to 2.7 MB in 10 s, where they had loaded 0.1. Now filters take the 16th of the room that loads of segments leave free. That was not run on the site.

| Trap | Planted bug |
|---|---|
| A key comes while the filter is loaded | `GatherNoKeys` |
| An answer that rests on absence outlasts the key's first row. The change is recorded even if the key's bits were all set | `RecordNoFilteredKey` |
| A key whose rows went before the load is called absent at an earlier position | `ReadFilterBeforeItsStart` |
| The home's filter began after the position that the copier has reached | `InstallCopyEarly` |
| An answer outlasts its filter | `TrustDroppedSegment` |

`segments/tests/filters.rs` fails for each of the five. The simulator's churned workers have filters, but it was not tried with these bugs. Whatever drops an index's segments drops its filters, and no filter speaks for a spread NULL.

## What it gains

The site at 100,000 accounts, on 8 workers of 352 MiB, with 19 MB of segments each. These were development builds on seven busy cores, 90 s after a start.

On one worker, 835 kB of filters answered 0.19 lookups for each read, and 0.76 still went to replicas. Half of those answers were of replies, whose filters took 276 kB where their mirror would take 15 MB.

**That is more than they spare,** since a hot key that was absent used to get a cell. We could not show a net gain here. These runs had our first rule for full memory, and the second pair ran side by side, both overloaded:

| For a read | Reads a second | Lookups at replicas | Remote requests |
|---|--:|--:|--:|
| Without filters; with | 33,000; 17,000 | 0.73; 0.79 | 0.22; 0.20 |
| Without; with | 5,800; 5,000 | 1.10; 1.23 | 0.44; 0.46 |

The rates follow the machine's other work, the builds had other differences, and the room for segments was still shrinking.
On real machines, lookups at replicas and the operators above them were about a fifth of a worker, and cells hold a far smaller part of the keys. So we reckon the gain at up to 5% of its time. **That is argued, and has not been measured.**

## What it costs

A home scans a shard of the index once for each filter, within the budget for loads. A new row sets one word in each filter of its table, and takes a place in the table of changes.
The reviews of a crowded worker have up to twice the segments to go through, and so are further apart.

## What it does not help

A lookup of two columns, such as whether an account has voted for a story, finds its first column present. An index whose first column is an expression has no filter, nor has a shard with over five million keys.
