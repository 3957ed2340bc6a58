# Filling a new index

**Partly superseded:** the rows now reach the engine as [sorted files](sorted-files.md).

An index is sharded by its own first column, so building one moves every row of a table from the shard of its
primary key to three replicas of some other shard, while those rows are being written, and while any node may die.

## First: pages in the log

A worker scanned a page and submitted it. The leader already knows which keys were written since, because it checks
transactions, so it dropped those rows, and every replica inserted the rest. An index was then a function of a prefix
of the log like everything else, with no recovery code at all. But every row was fsynced by the voters and sent to
every worker, and writes queued behind the pages: at 500 updates a second, write p99 went from 7 to 21 ms at best.
It was removed by the commit `c0c3725`, "Remove backfill through the log, which lost to pulling from the shards".

## Argued and dropped: the sources push

Each source shard sends its rows to their replicas, and logs a cursor when they have acknowledged. The trouble is that
the log then claims something about disks. A replica that was down, or lost its unflushed rows, or came back with an old
disk, replays "done" without the rows. It needs a second mechanism to find out and to catch up, and "done" has to wait for flushes.

## Kept: the replicas pull

That second mechanism is enough by itself. Each worker notes on its own disk, with its rows, what it lacks and how far it
has come, and asks the table's shards for the rest. Being down, rolled back or rebuilt is no special case. The log says only
when reads may rely on the index, and a replica that still lacks rows declines them. The argument is in
`crates/store/src/backfill/mod.rs`. Deletes need not be remembered for the whole scan, only since the page in hand was read.

The catch is that *n* workers would scan the table *n* times. So those that pull one shard travel as a convoy, and share
each page, which is keyed and sorted once. Where each worker holds every shard, or the index is sharded like its table,
nothing crosses the network.

**Measured** on idle clusters, with 2M rows of three integers and 30 characters, one thread a worker, in a release build. One
run each, on 32 cores shared with other work at a load of 50 to 80, so the processor times mean more than the wall times.

| Workers | Index | Through the log | Processor, each worker | Pulled | Processor, each worker |
|---|---|---|---|---|---|
| 3 | another column | 12.1 s | 13.0 s | 3.9 s | 5.9 s |
| 3 | sharded like the table | 3.9 s | 4.9 s | 2.2 s | 5.6 s |
| 8 | another column | 17.5 s | 5.5 s | 2.4 s | 2.0 s |
| 8 | sharded like the table | 8.7 s | 2.1 s | 2.0 s | 1.8 s |

That is 113,000 and 125,000 rows for each second of the workers' processors, against 51,000 and 45,000, with every row stored
three times. The voters' 3 to 6 s fell to nothing. More workers made the log slower, and make pulling faster.

A wrong guess was that the network and the voters were most of the old cost. On three workers the old design was as cheap as
the new for an index in the table's own order. The saving there comes from storing large sorted pages rather than small
scattered ones. Writing table files directly and ingesting them was not tried: runs that overlap must be compacted just
the same, and one sorted run needs an external sort and every delete remembered to the end. Compaction will cost more for
each row of a larger table than it does here. One thread stores a worker's rows, so the rate grows with workers, not with their cores.

## Yielding

The first throttle rested for a fixed multiple of each page's time whenever it saw writes. Now each worker compares its
clients' delays with their usual 99th percentile, and halves or raises the backfill's share. The first trial of that
still saw read p99 go from 14 to 51 ms, on an overloaded machine. Resting does not shorten the reading of a page, which
could take both of the store's threads for reads, so pages now shrink with the share. The simulator then found
backfills that stayed at the least share for good, because commits were slow for reasons of their own. Delays seen at that
share now count as usual. Two runs after that, on a machine at a load of 80 to 110, had no failed or wrong request and disagree on
the rest. In one (2M rows, 4,000 reads/s), read p99 went from 52 to 610 ms and write p99 from 62 to 123. In the other (1M rows, 3,000
reads/s, on other cores), they went from 9.9 to 10.4 and from 15.7 to 17.4. In both the backfill ran at about a tenth of its idle rate or
less, so the throttle may be too shy. The goal of twice the normal p99 has yet to be measured on a quiet machine.

A delay now counts as late from 1.6 times the usual p99, not 1.25. That was not compared with the old setting. At a load that the
cluster could sustain, a backfill then ran at 15% of its idle rate, and at one that it could not, at 4%:
see [the figures](#measured).

## At 100M rows

One run on a quiet machine, with [these figures](#over-100m-rows). Every 6 s the workers' counters were read, and
one worker was profiled now and then. It corrected three beliefs.

- **"Builds are paced."** Only summaries were. A partition that the store boils down asked for all its shards at once, so the counters
  showed 16M rows scanned a second beside a share of 3%, and reads fell from 94,000 a second to 15,000. Such shards are now begun in waves
  that grow or shrink to take 40 to 80 ms, with the usual rests. A wave is never less than a shard, which at this size takes longer than that.
- **"The rate holds at size."** It fell from 113,000 rows/s a core at 2M rows to 49,000, with half the time in compaction. That
  reopens the case for an external sort and ingested files, which was argued away above. It was not built.
- **"The throttle governs what a backfill costs."** It governs the scan and the write, but the compactions come later, and so do those of a
  dropped index. They ran for minutes at two fifths of each worker's time. The throttle then took the delays for usual, and raised the
  share from 4% to 50%. Deleting a dropped index's files outright was considered and left: a file that holds the range's tombstone
  may go while older rows in its neighbours stay.

An earlier cluster could not sustain 70% of its closed-loop peak. This one did. Misses had [become cheap](cheap-misses.md) in between,
which is the likely reason, but the old build was not run here to show it. At 70% the workers use about as much processor as at
the peak, 15 cores, since they do the same work in smaller batches: a depth of 1.2 against 24. So whatever a migration takes shows in the tail.

## What would have broken at 200 workers

These were found by reading and arithmetic, and the changes have run on 12 workers at most.

- A convoy left behind whoever kept it waiting for 2 s. But between two pages from one source a worker stores one from every
  other, which with 200 and a share of 3% takes about 7 s. Each worker that was left would then have had the whole table scanned for
  itself alone, and the backfill ends only with the last of them. The patience now grows with the cluster, and a pull that finds no
  room waits instead of scanning alone.
- The cursors of all 1,024 shards were cloned for each retained snapshot, and written again with each page of a few hundred rows.
  They are now kept apart from what readers need, and recorded with flushes.
- One worker checked a new constraint for the whole table, at full speed. Now each shard's home does, at the backfill's pace.

## A thousand migrations

The first test for leaks compared memory after 250 migrations and after 1,000, and failed: 40, then 57 MiB. A longer run
stayed between 53 and 70 MiB from 1,500 migrations to 3,000, and writes alone took one worker from 19 to 43 MiB. So the growth was
taken to be bounded caches filling, and the test now begins to count after 1,500. Which caches was not established. It then
measured 55 and 57 MiB.

## Two things nearly missed

A unique index is checked for duplicates once it is complete. A writer that looked in it before then, and commits after
the check, would slip a duplicate past both. So completing it counts as a change to the table's definition, and such a writer
runs again. The first version recorded that only in the leader's uncommitted entries. It came out because a test *passed* that
should have met a conflict.

Deleting an index's range frees no disk until something compacts it. After a `TRUNCATE` of 3M rows each worker still had
over 300 MB, a minute later. The engine now compacts a deleted range once no snapshot can see it, and the same trial leaves 9 MB.

## Convoys that waited for nobody

The simulator found backfills of a few hundred rows that did not end in 90 s. A convoy enrolled every worker, even one that had finished or was at
another shard, and so spent its patience again at each shard. Stragglers are now remembered for the index (`d0f84fb`). That was taken for the whole
cure, and was not: a convoy too short to fill never looked for stragglers, and its pages took the room of all the others. Every convoy now looks at
intervals (`161146f`). The price is that a worker which is slow once is not waited for again, and may need scans of its own. That was not measured.

## Measured

These figures are of the [earlier design](figures-of-the-first-release.md#the-earlier-design) of views. Backfills of indexes and loads work as they did. The rows for views do not carry
over: a whole view was then built in memory, and a replaced one was warmed first.

### Over 100M rows

`make bench-migrations ARGS="--rows 100000000 --views 300 --easy --watch-s 40 --calm-ms 100"` on a quiet 32-core machine, at `b79b9b5`:
eight workers of two threads and three voters on 20 cores, three replicas, one run. The peak was 135,067 reads/s. The cluster
sustained 70% of it, 94,547 reads and 2,360 writes a second, with p99s of 9 and 24 ms. **Most goals for latency were missed.**
No request failed. The run was stopped after 700 s, during its last comparison, so the archive's views were checked only in smaller runs.

| | Took | Read p99, ms | Write p99, ms | Longest pause in writes, ms |
|---|---|---|---|---|
| Goal | | twice normal | twice normal | 250 |
| An index, watched for 40 s | 81,000 rows/s in all | 69 to **401** | 65 to 87 | 30 |
| A whole view of sums | 13.5 s | 33 to **7,537** | 57 to **151** | 16 |
| A keyed view whose index exists | 0.03 s, of 1 allowed | 21 to 12 | 41 to 21 | 11 |
| A hot view replaced | 5.5 s | 5.8 to **90** | 17 to **43** | 41 |

| Idle | Took | Rows/s for each of 16 worker threads | Goal |
|---|---|---|---|
| One `COPY` through each worker | 226 s | 28,000 | |
| An index | 128 s | **49,000** | 100,000 |
| A whole view of sums | 8.7 s | 721,000 | 100,000 |

| Miss | Bottleneck |
|---|---|
| The whole view | Its scans were not paced at all: 16M rows/s while the share stood at 3%. They now go in waves. That has not been run at this size. |
| The index, under load | Compaction, which the throttle does not govern. That of the index dropped just before took 42% of a worker's time and left no core idle, so even "normal" was 69 ms and not 9. |
| The index, idle | RocksDB: 47 to 61% of the time went to compaction and about a quarter to its memtable. Each page is spread over the whole index, so everything is rewritten several times. |
| The hot view | Not traced. In a small run the delays came at the takeover and 0.3 s after it, and hardly while it was warmed. |

`lanternpost storm` with 300 views at scale 20 and 60,000 reads/s, on the same machine, was stopped before its summary. With 50,000 and
100,000 misses a second on top, the p99 of all reads, the cold view's included, was 108 and 324 ms, and of writes 63 and 92 ms; one
step further, 631 and 118 ms. None was wrong. Its first step met a cold cluster, and a p99 of 3.5 s. Smaller runs show that
[a storm holds other views up](cheap-misses.md#storms-a-failure).

### Before and after the waves

`lanternpost migrations --views 300 --easy --scale 1 --rows 6000000 --watch-s 8 --cores 6 --workers 3 --node-threads 2 --rate 10000`, once
each on a busy machine. The load is light, and the noise is as large as most differences. Nothing failed, and every answer was right.

| p99 of reads; of writes, ms | Before | After |
|---|---|---|
| An index | 7.3 to 6.1; 17 to 24 | 13 to 9.0; 33 to 22 |
| A whole view | 5.8 to 8.2; 11 to **22**, in 1.4 s | 6.7 to 8.4; 18 to 24, in 7.3 s |
| A keyed view | 6.1 to 6.6; 13 to 12 | 8.4 to 8.4; 39 to 31 |
| A hot view replaced | 6.4 to **15**; 17 to **35** | 9.8 to 14; 19 to 29 |
| Idle: an index; a whole view, rows/s a core | **81,000**; 800,000 | **58,000**; 633,000 |

### Earlier, and smaller

`lanternpost migrations` on a 32-core machine that others were also using, with workers of one thread on cores of their own, and
three replicas of every row. One run each, so these are hints. No request failed, and no checked answer was wrong or stale.

| | 6 workers, 6M rows | 12 workers, 24M rows | Goal |
|---|---|---|---|
| Idle: one `COPY` through each worker, rows/s per worker core | 49,000 | 40,000 | 2,800, for 500M rows in 15 minutes on 200 |
| Idle: an index | 118,000 | **84,000** | 100,000 |
| Idle: a whole view of sums | 764,000 | 825,000 | 100,000 |
| Load, with 300 views, in reads/s | 20,305 (70% of the peak) | 15,000 | 70% of the peak |
| Index: rows/s, in all | 29,000 | 154,000 | |
| Index: read p99, ms | 309 to **623** | (began cold) | twice normal |
| Whole view: read p99, ms | 1,589 to 1,663 | 15 to **251** | twice normal |
| Whole view: write p99, ms | 582 to 169 | 29 to **71** | twice normal |
| Longest pause in writes, ms | 30 | 31 | 250 |
| A keyed view whose index exists, s | 0.35 | 0.04 | 1 |
| A hot view replaced: read p99, ms | 4,588 to **9,372** | 12 to 18 | twice normal |

The first cluster could not sustain 70% of the peak that it reached in closed loop: its p99 grew from trial to trial with no
migration running, so its ratios say little. Both runs came before misses were made cheap, and before any build was paced.
