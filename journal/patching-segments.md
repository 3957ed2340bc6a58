# Patching segments in batches, and what else a write costs its followers

**The problem.** [At full size](where-the-time-goes.md#the-third-full-run) each of 40 workers spent about 25 µs on each write. On one machine, write p99 at the peak of reads was 65 to 98 ms, where release 0.3 had 41 to 79.

**Only the patching of segments became cheaper, by about 1 to 2 µs of a worker for a write. The goal of 600 µs for a whole write is still missed, and write p99 is as it was.**

All runs shared six cores with compilers, on a machine with a load of 80 to 175, and had no link-time optimization. Nothing was tried with more than four workers or 50,000 accounts.

## Where the time went

One profile of `SCALE=5 CORES=5 MEMORY=2GiB scripts/site --rate 8000 --reads-per-write 2 --writers 256`, in µs for a write at each of four workers:

| Operators | Patching cells | The sieve, notes and tests of tables | The rest of following | Patching segments | All |
|--:|--:|--:|--:|--:|--:|
| 10.1 | 4.2 | 3.0 | 1.8 | 9.2 | 28 |

Following is flat: no function has over 4% of it. In a like run an operator's row took about 1 µs, and a write cost each worker 19 rows. The dearest view, a ranking for each tag, had about a sixth of those.
Patching segments was the one large part with one cause. An edit finds its segment, that one's table, a place in the table, a page, a block, a slot for its undo and a set of the table of changes. Each was a cache miss that waited for the last.

## Edits in batches

An entry's edits now wait in a batch of up to 32, of whatever indexes. Each of those places is loaded for all of them together, and then they are made in order (`store/src/segments/edits.rs`). Readers already did the same.

| | Before | After |
|---|--:|--:|
| `lookups_and_edits`, at optimization level 1, side by side: µs for an edit | 2.97; 3.05; 3.10 | 1.99; 2.39; 2.60 |
| The site with 10 to 20 writes in an entry, in turns: µs for a write on four workers | 45.6; 51.2 | 34.4; 40.2; 36.4; 48.7 |
| The same, over the gateways' time in that profile, which nothing here changes | 0.57; 0.56 | 0.48; 0.51; 0.45; 0.50 |
| That ratio with about 43 writes in an entry, side by side | 0.65 | 0.38 |

So the gain is about a seventh with small entries. The last row is one pair of overloaded clusters, which may not have had the same segments in memory. Fuller entries and larger segments should gain more, but that is argued.
Of what is left, a seventh is adding a change to its group, which unpacks and packs the group's row. Allocation is about 5%, so buffers were left as they are.

## What a commit waits for

We timed each write by its kind, and each commit request at its gateway, at the peak of reads on four starved workers.

| ms | p50 | p99 |
|---|--:|--:|
| Running the statement | 0.1 | 40 |
| From submitting it to its verdict | 29 | 114 |
| The whole write, as its client sees it | 41 | 161 |
| A tip, which is four statements in one transaction | 69 | 236 |
| A read | 33 | 283 |

One write in 300 waited for its far keys, and hardly any had a conflict. So a write waits as reads do, for its turns on busy threads, and then for its entry.
Tips are 2% of the writes. They take 1.6 to 2 times as long, most likely because a transaction begins with a proof of freshness. On one worker they were a large part of the slowest 1%: their p90 was above the p99 of all.

## What failed

| | Before | After |
|---|--:|--:|
| A busy worker sends its commit requests after the tasks that are ready, and not after the next look at its sockets too. One worker at its peak, side by side: write p50, ms | 23.9; 23.4; 24.4 | 25.9; 25.5; 24.5 |
| A join prefetches the rows of the groups that have changed: operators' time over the gateways' | 0.69; 0.70 | 0.68; 0.71 |

Neither was kept. We had guessed that the first would save a turn of every reader. The likely reason why not is that fills already come in short rounds, with a look at the sockets between them. A quiet machine might show more.

## What stands in the way

These were found by reading, and none was tried.

- **Copies of busy rankings.** Every read of a copy pays for its upkeep, [though one fetch could serve all the fills at a position](workers-apart.md#what-stands-in-the-way). So most workers follow the hottest keys. A cheaper row cannot make up for that.
- **An entry of over 256 rows** is applied to segments only by the store's task, on the blocking pool, and that task also waits for the disk. Until then a read at its position goes to a replica. Entries are that large from about 25,000 writes a second. `weir_store_lookups_past_segments_total` would show it.
- **A batch that only writes needs no proof first,** if its client is told nothing before the leader has checked its reads. A lone write already goes without. It would take a rule for every way in which a batch can reply early.
