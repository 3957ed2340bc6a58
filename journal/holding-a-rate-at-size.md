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
