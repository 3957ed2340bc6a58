# 200 and 1,000 workers on one machine

Partial state had never run on more than 50 workers. The goals were 200 that serve the hard site at 100,000 reads a second through a migration and faults, and 1,000 that serve a checked load, migrate and lose a zone. **Both were missed.**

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

Still quadratic: a table that is not small is pulled by every worker from every shard, and idle connections are never closed. And every worker whose proofs are late compares its head with the voters, which gave those 1,500 requests a second.
