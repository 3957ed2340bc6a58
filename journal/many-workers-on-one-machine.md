# 200 and 1,000 workers on one machine

Partial state had never run on more than 50 workers. The goals were 200 that serve the hard site at 100,000 reads a second through a migration and faults, and 1,000 that serve a checked load, migrate and lose a zone. **The first five runs missed both.** [Later runs](#the-second-attempt) are below.

Each row is one run of `scripts/many-workers`, on some cores of a machine that other work kept busy. Every worker had one thread, and all shared one disk.

| Workers; cores | Site | With | What happened |
|---|---|---|---|
| 200; 8 | hard, 20,000 accounts | `390457ad` | Creating the views starved the voters, and failed with "lost contact with the log" |
| 200; 8 | hard, 10,000 | a core for the voters, and mends 1 and 2 | The same error. Now the workers were too starved to follow the log |
| 200; 8 | 14 views, 10,000 | the same | It served: see below |
| 200; 16 | hard, 10,000 | and mend 3 | The views were not there after two minutes, and we gave up |
| 1,000; 16 | 14 views, 2,000 | and mend 4 (`db067d83`) | It formed in 189 s, and loaded the rows in 19 s. The views were not there when its six minutes ended |

The earlier design had formed 1,000 workers in 6 s, with its folders in memory. Here workers warned 205 times of a slow flush, so the shared disk is a suspect. We did not find out.

## The run that served

| Reads/s offered; answered | Writes/s | Read p50; p99, ms | Reads and writes given up |
|---|--:|--:|--:|
| 2,000; 1,991 | 49 | 21; 130 | none |
| 30,000; 3,720 | 769 | over 10,000 | 539,623 |
| 2,000; 1,991 | 48 | 12; 58 | none |

These were 20 s each, in this order, each after 15 s of warming up. So the overload was gone 15 s after its queues had drained, and whether 10 s would have done is not known. None of 307,696 answers was wrong or stale.
The workers' seven cores were all in use at the first rate: the stream and the proofs alone were 13,000 messages a second. The stream's bytes were few, so relays that filter it would not have helped.

## What grew with the square

| | It was | It is |
|---|---|---|
| 1. `store.keep` | Each worker with an old snapshot told all others: 5,800 messages a second while all 200 were loading | Each tells two, and those tell the rest. Later runs had 150 to 320 a second, but loaded through four workers |
| 2. Small tables | Eight were kept, so forty at once evicted each other while they were being gathered, by each of eight workers. After four timeouts every worker pulled from every shard | One worker gathers a table, six are asked for at once, and patience grows with the cluster. **By itself this was worse:** one late answer still spoiled a whole gathering, and `store.glean` went from 20,000 messages a second to 64,000 |
| 3. Surveys | Every worker was asked about every index, again and again: 20,000 messages a second | With over 64 workers, only once the asker has finished the index itself. A late part of a small table is asked for again. Surveys were then absent from two samples, and gleans under 300 |
| 4. Notes of progress | Every 100 ms, a copy of each pass's cursors for all 1,024 shards: 43% of all time | The interval grows with shards and passes. Not measured at 200 workers |

## The second attempt

| Workers; cores | Site | With | What happened |
|---|---|---|---|
| 200; 16 | hard, 10,000 | `bc8aa5f5` | It formed in 13 s, and had its rows and views after 84 s more |
| 48; 8 | the same | the same | **The views never came.** After six minutes all cores were still busy |
| 48; 8 | the same | mends 5 to 8 | Rows and views in 24 s. Then a backfill, three faults and an overload, with no failed request |
| 1,000; 16 | 14 views, 2,000 | and mend 9 | All ran within 10 s, but a quarter at a time were marked down and up again, until we gave up after 140 s |
| 500; 16 | the same | and mends 10 to 12 | It formed in 6 s and was loaded at 17 s. It served 770 reads a second through a backfill and the loss of a zone, with no failed request |
| 200; 16 | hard, 10,000 | the same | It formed in 3 s and was loaded at 51 s. Its peak after a minute was 1,900 reads a second. A stale build of the load then ended the run |

| | It was | It is |
|---|---|---|
| 5. Gleans | One that took a second was given up, carried out anyway, and asked for again. A worker got 300 a second, and shed most | The timeouts are 15 s and more. A dead worker is found by its connection |
| 6. Small tables | One page for each shard of the table, each with a hop to another thread, and sent whole to every worker | One page, and a leaf of the tree gets only its own shards of it |
| 7. Convoys | A page of ten rows kept the room of a full one, and forty tables had room for about twelve | It keeps what it takes |
| 8. The catalog | It shared a block with the last rows of each flushed file. Decompressing was 17% of the time | A record of 8 KiB lies between |
| 9. Code in pieces | Each small node cut its mappings into 5,000 as it started, under one lock of the kernel's for all. We think that this was the 189 s | Only once it is short of memory |
| 10. Changes of the placement | Up to ten a second, each of which every worker copied: a third of all time. That made more workers late | A second apart at 1,100 workers |
| 11. The first layout | It compared every worker for each of 12,288 replicas, and again at each tick until it was committed | It compares 32 |
| 12. Workers without proofs | Each asked the voters 30 times a second, and dialled ten random peers | A fifth of that from 500 workers on |

Mends 5 to 8 were measured together, and so were 10 to 12. A wrong guess: we took the 48 workers' trouble for a deadlock of convoys, until the counts of messages showed the gleans.

What is left:

- A table that is not small is pulled by every worker from every shard, and idle connections are never closed.
- Every entry costs every worker a wake-up, whatever it holds.
- A read with no key, and the look ahead of a window, ask every shard. At 200 workers those were up to two thirds of all lookups.
- Each worker may probe 40 times a second, however few its reads. That was about a quarter of the cost of asking for lookups.
- A thousand stores that flush to one disk held up a voter's write for 13 s. Keep their folders in memory.

With the full data on 200 real workers, backfills then fell from 11M rows a second to 25,000, as every worker scanned for single askers. A dozen had been down for a while, and we infer that convoys had left those.
So `2a882b7a` had convoys wait for a worker that is down. That guess was wrong: [the backfill stalled at the same row](on-separate-machines.md#run-8-200-workers-of-one-thread), and we took the change back.
