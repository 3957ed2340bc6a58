# Holding a rate through a backfill and a lost worker

## The questions

One machine cannot answer these, since they depend on a real network, on disks, and on data that is far larger than memory.

1. Do 8 workers of 7 cores serve the site at 10M accounts more cheaply than 12 of 5? The better shape is used at full size.
2. On twelve machines at 70% of their peak, does any request fail when a worker is lost? What do a backfill and a rebuild do to the read p99, and how long does the rebuild take?
3. What rate does the full size hold through a backfill, a storm, a lost worker and a killed leader?

All runs were on virtual machines whose traffic goes through a tunnel on their own cores, and whose hosts took up to 45% of some machines' time. Each figure is one trial. The load was that of [docs/scale.md](../docs/scale.md#running-a-cluster-on-many-machines).

## Larger workers

Two clusters ran side by side at `a5ba7c08`, with 10M accounts, and were offered 400,000 reads a second. These are the workers' own counts over 15 s, about six minutes after their first reads. Both were still loading segments.

| | 12 workers of 5 cores and 16 GiB | 8 of 7 cores and 23 GiB |
|---|--:|--:|
| Reads a second | 211,000 | 353,000 |
| Workers' µs a read | 175 | 103 |
| Forwards; remote requests; lookups in files, for a read | 0.30; 0.20; 0.16 | 0.18; 0.13; 0.08 |
| Loading the rows; and the views too, s | 199; 636 | 142; 629 |

So larger workers are far better here. Part of that is because each of eight stores three eighths of the data, which no shape does at full size.
**28 workers of 7 cores were not tried at full size.** A store is a fifth larger just after its views are made than ten minutes later, which would have been 22 GB on disks with 24. The full run had 33 of 6.

The profile of such a worker is flat: upqueries 20%, fills 18%, protocol and sessions 17%, resident rows 11%, the cache of answers 8%, following 8%, and no function over 6%.

## Twelve machines

This had 12M accounts on 12 workers of 5 cores, as the run of release 0.4 that it is compared with. The build had no link-time optimization. It had [one budget](one-budget.md), [parcels at the bottom](parcels-at-the-bottom.md), [two lanes](two-lanes-of-writes.md), [spread NULLs](spreading-nulls.md) and [pacing by ping](stages-of-a-wait.md), so none is timed by itself. It lacked the [holders](holders.md).
The peak was about 260,000 reads a second, where 0.4's was 275,000. The events had 185,000, and 0.4's had 200,000.

| Phase | Took, s | Read p50; p99, ms | Write p99, ms | Failed | Half; 90%; all done, s | Computing; kernel; network; disk; host; idle, % | Why the last were last |
|---|--:|--:|--:|--:|--:|---|---|
| Rows | 247 | | | | 225; 227; 230 | 49; 8; 4; 1; 7; 32 | |
| Views | 639 | | | | 478; 479; 479, for the scans | 39; 5; 5; 1; 9; 40 | Scans wait for each other |
| Calm | 59 | 22; 173 | 254 | 256 | | 47; 8; 15; 0; 10; 19 | |
| A worker is lost | 70 | 21 to 25; 128 to 208 | 194 to 383 | 256 | | 48; 8; 15; 1; 8; 20 | |
| Its shards are copied | 251 | 61; 1,663 | 459 | 1,948 | 232; 318; 393 from the loss, for the reading | 57; 9; 14; 1; 7; 12 | Three workers had twice the rows to copy |
| The same, and a backfill of the votes | 240 | 2,785; over 10,000 | 643 | 109,280 | | 57; 9; 11; 1; 11; 12 | One worker lost a third of its time to its host |

None of 120M answers was wrong or stale.

| | Goal | 0.4 | Now |
|---|--:|--:|--:|
| Failed requests after the loss | none | 18M | 2,204 in 321 s, and 109,280 more once a backfill ran too |
| Read p99 in a rebuild, over the calm one | 2 | over 60 | 9.6 |
| The shards are rebuilt, s | 240 | 918 | 15 of 16 in 531. The last was not done when the run ended, at 551 |
| Admission was closed | | 32% of the rebuild | 0.4 s in all |

The backfill began before the rebuild had ended, by our misjudgment. So there is no figure for a backfill alone.
Before it, requests failed at about twice the calm rate. In the calm, those are the requests on a connection that one very large key has stalled for 10 s.

Copies took 35 to 113 core-seconds on each worker. Compactions took 0.37 cores meanwhile, where 0.4's took up to 2. That is still over twice the copies, and includes what was left from the loading.

## The full size

This had 40M accounts on 33 workers of 6 cores (`--threads 5 --memory 20GiB`), three voters of 2 cores, and four machines of 7 for the load. It took about 160 core-hours.
The build was a release build with 0.4's profile, of `83dfd6d9` with the changes to heavy keys up to `ed69e0d6`. It had the holders, and the [filters](filters-of-keys.md) that were then taken out. It also forwarded reads [two entries back](stages-of-a-wait.md).

The limits are counted as in [where-the-time-goes](where-the-time-goes.md).

| Phase | Took | The limit | Half; 90%; all done, s | Computing; kernel; network; disk; host; idle, % | Why the last were last |
|---|--:|--:|--:|---|---|
| Loading the rows | 262 s | 45 s | 259; 259; 259 | 50; 7; 4; 1; 1; 38 | No tail: the last had 1.04 times the usual bytes, where 0.4's had 1.8 |
| Making 315 views | 788 s | 112 s | 611; 612; 614, for the scans | 36; 5; 6; 0; 1; 52 | **Waiting.** All scans go at one pace |
| The peak | 830,000 reads/s | 4,000,000 | | 56; 8; 15; 1; 2; 18 | 158 µs a read. One worker lost 29% to its host |
| Calm, at 600,000 | | | | 47; 8; 18; 0; 2; 24 | 181 µs a read |
| A backfill of the votes | 849 s | 8 s | 327; 329; 333, for the first scan | 50; 8; 17; 0; 2; 22 | **A fault.** It was at 486M of about 500M after 554 s. Then its progress went back to 0, as copied shards began to serve |
| A lost worker's 24 shards | 277 s | 65 s | 148; 186; 205, for the reading | 56; 9; 16; 0; 2; 17 | 23 were done in 251 s |

The peak is by the workers' own counts over 15 s, with 1,100,000 offered. Then came 840 s at 600,000 reads and 15,000 writes a second:

| Seconds | What happened | Read p50; p99, ms | Write p99, ms | Failed |
|---|---|--:|--:|--:|
| 0 to 70 | nothing, but a learned index had just been built | 29; 401 | 369 | 1,050 |
| 70 to 419 | the backfill | 31; 1,212 | 428 | 5,406 |
| 419 to 429 | a worker is destroyed | 33; 270 | 352 | 168 |
| 429 to 809 | its shards are copied, and the backfill goes on | 155; 4,424 | 524 | 12,529 |
| 809 to 840 | the leader is killed | 223 to 251; 1,335 | 1,835 | 1,308 |

So 20,461 of 516M requests failed, where [0.4](run-of-0.4.svg) failed 0.6% at 560,000. None of 528M answers was wrong or stale. No view was compared with its query afterwards.
Requests failed at 15 a second in the calm, 15 in the backfill, and 33 during the rebuild. Of the 289 reads that stalled a connection for 10 s, 233 were of `suggested_follow_backs`, 42 of `open_polls` and 11 of `profile_admirers`.
**The storm did not run,** since its view waits for the backfill. Admission was closed for 24 s under the last leader, and the first one's count died with it.

In the calm, a forward took 18 ms on average and a lookup 10, where a ping took 8. A third of all reads waited 25 ms behind an earlier one of their pipeline. A fifth of forwards still waited 22 ms for their home's cells.

## On one machine

`2a9adacc` and later builds took turns on 32 cores, without a profile or link-time optimization. No answer was wrong or stale.

| `scripts/site`, thousands of reads/s | 0.4 | Later | |
|---|--:|--:|---|
| 20,000 accounts, 4 workers | 268; 256; 265 | 260; 250; 237 | `f1b11196`, which has the earlier fixes of 0.5 and the two lanes |
| 500,000 accounts, 4 workers on 8 cores | 92; 122; 109 | 104; 146; 94 | `ecd9d8f9`, beside the next row, on a noisy host |
| The same, 16 workers on 16 cores | 66; 91; 88 | 66; 109; 94 | |
| Write p99 with 16, ms | 134; 95; 99 | 211; 139; 151 | Probably the holders |

So the earlier fixes cost about 5%, and the later changes moved no peak beyond the noise. Sixteen workers still serve less than four.

**Small writes by waiting clients are 15 to 40% slower,** most likely for the [holders](holders.md)' fsync. These are `scripts/contention` at `SERIALIZABLE`, for 3 s each, beside two other loads on one disk. Of six runs three had a quiet host, and are shown. The others were up to five times slower, on both builds.

| Transactions a second | 0.4 | `13f08503` |
|---|--:|--:|
| `queue` | 3,773 | 2,919; 2,817 |
| `hot-row` | 514 | 366; 306 |
| `transfer` | 2,333 | 1,754; 1,940 |
| `increment` | 10,855 | 7,850; 6,957 |
| `vote` | 10,419 | 6,848; 7,059 |
| `hundred-rows` | 1,388 | 1,809; 1,619 |

In those same runs the seven shapes were at 0.9 to 1.7 times 0.4's rates, and the site on workers of 128 MiB served 26,000 and 23,600 reads a second against 24,000.

## What stands in the way

The goal was 1,000,000 reads a second through all the events, with a read p99 of at most twice the calm one. **The events no longer bring the cluster down at 72% of its peak, but the peak has not moved,** and a rebuild still raises the p99 about tenfold.

1. **A read costs 158 µs, in a flat profile.** Half of the reads are forwarded, and a read makes 0.3 requests of other stores. Filters and prefetching gained nothing. Only larger workers did, and these disks are too small for them.
2. **The floors of bulk work are more than is idle.** Machines that serve 70% of the peak are only a fifth idle, and part of that is of no use to the serving threads. A copy and the compactions that it waits for each get an eighth of the threads. Lower floors would make the rebuild longer, so it has to get cheaper.
3. **Compactions took 0.43 cores during the rebuild, and copies 0.12.** A backfill's later deliveries are rewritten, and so is a copy whose place some file spans. [A partitioner](parcels-at-the-bottom.md) halved the latter, but needs C++.
4. **A few keys fail at any rate.** The largest [has 33M rows](largest-keys-of-the-site.md). It stalls its connection, and the requests behind it fail with it.
5. **A pipeline waits for its slowest trip,** and [a home's cells are behind](stages-of-a-wait.md) for a fifth of the forwards.
