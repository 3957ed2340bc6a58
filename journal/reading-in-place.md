# Reading resident rows in place

All figures are single runs on a machine with a load of 60 to 220, so trust the counts and not the microseconds.

## The problem

[Segments](segments.md) made a lookup cheap, but a fill still reached them as it reached the disk. It left a request, was given a page through three futures, and made a cell of it: about 2 µs and 390 bytes, and a patch for each later change.
Half of the reads at size are of a key that nobody reads again soon, so most of those cells were never used.

## The design

`dataflow/src/at_hand.rs` is the one place that knows where rows can be had without waiting. Fills, upqueries, flows and transactions all read through it.
It tries three ways, each for the whole batch: segments, cells, and [groups that are added up on the spot](resident-groups.md). What is left takes the old path, and becomes a cell.

A snapshot now lends borrowed rows, in any order. A join copies a partner's columns straight from the thread's buffer, and nothing is allocated for that key.

### When is an answer still true?

`views/src/grounds.rs` has the only test. An answer has its cells' versions and its resident keys' hashes, 8 bytes each, and lasts as far as both the follower and the segments have come.

| Trap | |
|---|---|
| The segments are behind the cells | The check, like a lookup, first applies the missing entries if they are light. Otherwise the answer lasts only as far as the segments |
| They are ahead, and the key changes after the cells' position | The answer is taken for outdated a moment early. That costs one fill |
| A watch must be told of a change, and the table of changes tells nobody | A watch's fill reads cells alone |
| An answer that is true only from its own position raises its session's floor, and the reads pipelined behind it are made again | A fill asks the table for its keys' last change. That is one more wait for memory for each key, all prefetched together |

The first version had that last fault: it gave each answer its own position.

### Which lists keep their cells

A segment's rows must be decoded for each read, and a key's hash stands for its whole list. A cell is decoded already, and outlasts changes below its head. So a long, hot list is better as a cell.

| Option | |
|---|---|
| Never a cell | A hot author's stories are decoded for every feed (argued) |
| A cell for each list that is longer than its head | Most of those are cold too (argued) |
| **A cell once 16 rows of it have been decoded 8 times lately** | Chosen. A table of 16,000 marks counts that. A list that has earned a cell is simply not lent, and so the old path makes the cell. No code promotes anything |

Those two numbers were not tuned. A reader of lists looks among the cells first, and a reader of single rows among the segments.

A feed asks for 32 rows of each of its lists, and uses 20 in all. From cells that cost nothing, but it would have decoded hundreds of rows. So a merge takes only twice its share of each resident list, and reads on in the few that run out.

### Upqueries

Each level now asks for all its keys in one batch. A list is unpacked only in the columns that its selection reads, and a partner that is at hand is copied into its place with no probe, row or hash table.

A second, synchronous interpreter of routes would have spared the boxed futures too. It was not built, since it would have been a second copy of the rules for joins and groups. What it could gain is in the last section. [It was built later](keys-in-place.md).

### Forwarding

A cheap statement whose indexes are all resident is filled at its gateway. Its fill fetches nothing, and a forward costs two packets. This was argued from the full size, where 79% of reads were forwarded and packets cost most. Its gain has not been measured.

## What it gains

The hard site at its peak, on four cores. The first build has segments, read through the old path. The second adds this change, resident groups and [one home for each shard](segments.md#homes), which were not measured apart. It lacks the rule for forwarding, and reads a range with bounds by the old path.

| 50,000 accounts, 4 workers, after 50 s | Segments alone | In place |
|---|--:|--:|
| Lookups through the store's client, for a read | 0.78 | 0.04 |
| Cells made, for a fill | 1.16 | 0.25 |
| Keys of materializations computed, for a fill | 0.53 | 0.22 |
| Cells on one worker | 674,000 | 191,000 |
| Cells and answers, in all | 1,476 MB | 899 MB |
| Patches; operators' lookups, for a write | 13.2; 2.5 | 9.0; 0.46 |
| Operators' cost for a write | 221 | 137 |
| Reads a second; workers' µs a read | 76,000; 47 | 81,000; 46. Another run: 92,000; 39 |

So it takes away most cells and a third of following, but little time at this size, where the lookups were cheap already.

With 16 workers of 768 MiB on the same four cores, at 200,000 accounts, **it was no faster.** Each build was run twice, for a minute.

| | Segments alone | In place |
|---|--:|--:|
| Lookups through the store's client, for a read | 5.3; 5.3 | 1.1; 0.7 |
| Remote requests; file reads | 0.28, 0.24; 1.7, 1.8 | 0.43, 0.27; 2.2, 1.8 |
| Segments on one worker, in MB | 259; 297 | 127; 228 |
| Reads a second | 8,800; 11,300 | 6,700; 10,700 |

Every run was still loading segments, and a read cost over 300 µs, so these compare how fast a starved cluster warms. This build had loaded less.
The likely cause is that loads of groups take turns from those of indexes. Each scans a whole shard for a small segment, and a group that is added up on the spot is credited with a whole lookup, though it saves far less. Crediting it with less has not been tried.

## Where a fill's time goes now

From the run at 39 µs a read, which had 0.44 fills for each. The roofline of a cold read is 13 µs.

| | µs a fill |
|---|--:|
| 10 resident lookups. Half of that is waiting for memory | 7 |
| Cursors, and cells | 7 |
| Upqueries of joins, for one fill in five, and their cells | 8 |
| Starting the fill, and caching its answer | 4 |
| **All** | **27** |

What stands in the way:

- **A lone lookup waits for memory six times:** the directory, the index, the segment, its state, its table and its page. Only a batch hides that, and a fill's first key is always alone. Reads that are pipelined could prefetch each other's.
- **A key of a join costs about 40 µs,** however few rows it has, and then becomes a cell. A sum over an author's stories and their counts is the usual one. With all beneath it resident, computing it for each read would often be cheaper than following it.
- **Code and plans are cold.** Hundreds of statements take turns, so no function has over 4% of the profile.
