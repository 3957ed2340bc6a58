# One budget for bulk work

**The problem.** On twelve machines at 73% of their peak, the loss of a worker failed 18M requests. The measured causes were these.

- Compactions obeyed no throttle. After each ingest they took up to two of a worker's five cores, a third of a profile, led by LZ4HC. A niceness of 8 did not stop them. With only those threads in `SCHED_IDLE`, reads rose by 22, 30, 7 and 0%.
- The throttle of backfills and copies compared clients' delays with a learned "usual". It took a lasting overload for usual, and gave its full share in two thirds of the samples while the median read took 10 s.
- Six mechanisms each took what it thought was spare: that throttle, rests by wall time, a rate of bytes for copies, a probe with a second throttle for idle threads, the niceness, and the pace of segments' loads. None saw the others.

## What sets the budget

| Option | |
|---|---|
| Clients' delays, against a fixed limit | No limit suits both 3 ms on one machine and 150 ms on twelve. A worker also sees other workers' delays, and yields for nothing. Argued |
| The time for which the worker's own threads are busy | It does not see a network tunnel (10 to 15% of those machines), their hosts (9 to 14%, and up to 49), or other nodes |
| The kernel's priorities alone | An unprivileged thread cannot leave `SCHED_IDLE`, so there would be no floor, and a starved compaction can hold RocksDB's mutex. Priorities also mean nothing across control groups, or against a quota. Argued |
| What is idle, plus what bulk work has just taken | Each of several nodes on one machine would claim all of the idle time. Argued |
| **A multiple of the idle time** | Chosen (`net/src/bulk/load.rs`) |

The share of the worker's threads is three times the machine's idle part beyond a tenth. Bulk work uses that idle time up, so the total settles at three quarters of what clients leave beyond the tenth, with one worker on the machine or with sixteen.
Idle time is that of the cores which the process may use, from `/proc/stat`, or what is left of a control group's quota. Time that waits for the disk is not idle.

A machine may be full of other programs, such as a compiler. So the share is also at least `1 - 2 × busy`, where `busy` is of the worker's own threads and includes their waits for a core. With no clients there is no limit.

The reserve, the gain and the floors were chosen from that run's figures: 21% idle when calm, 17% with a worker lost, and 45 to 150 core-seconds of copying on each worker. They were not tuned.

## Floors

Each kind has its own, so that a long backfill cannot starve a copy. What floors let through is charged to the common account too. One piece delays the next by at most 250 ms, so very large pieces pass their floor.

A waiting piece holds a place in time, and no lock. A queue behind a mutex was the first design, but a future that holds such a lock and is not being polled would stop all others.

## Slowing a compaction

| Option | |
|---|---|
| RocksDB's rate limiter | It counts bytes written, whose cost differs with the compression and the size of rows, and it slows flushes too |
| Hold a compaction at its start, or pause them all | One of 200 MB then runs for seconds at full speed |
| **A compaction filter that keeps every row, and sleeps** | Chosen (`store-rocks/src/compactions.rs`). It runs on the compaction's thread, outside RocksDB's mutex, and pays every 128 KB |

The floor doubles with every two of the stream's files in level 0 beyond six, and from sixteen there is no limit. RocksDB slows writes at twenty. A parcel's files do not count, since they raise that limit too, and to hurry for them is what caused the overload.
There is no limit either on a disk that is nearly full, while a store is being replaced, or if level 0 has not been looked at for 2 s. Compactions now have the usual priority, so a hurried one is not starved by other programs.

**It costs** a call for each row. With a filter RocksDB also rewrites a file that a manual compaction could have moved, which affects only the freeing of deleted rows. Tombstones do not reach a filter, so a compaction of nothing else is not slowed.

## Compression

LZ4HC takes 2.5 times as long as LZ4, for [an eighth fewer bytes](cold-reads.md). Beside clients a store now uses LZ4, unless it has over a third of its room. So a site that is loaded with no clients, or one whose disks are tight, stores what it did.

## Measured

Three workers of one thread on three cores, with 100,000 accounts at 9,000 reads a second, and a backfill of the votes. Compilers filled all of those cores' idle time, so this shows the floors alone. Each is one run, and segments did not yet draw on the budget.

| | The backfill took, s | Read p99 in the two windows of 10 s before it; in the worst during it, ms | Failed requests |
|---|--:|--:|--:|
| Before | 10.5 | 14 and 14; 11 | 0 |
| With the budget | 32.8 | 19 and 11; 27 | 0 |

So **on a machine with no idle time a backfill takes three times as long,** and that run shows no gain for reads. Its store is too small for compactions to matter, and it was not overloaded.

With no clients the budget held nothing back: one of twelve real workers never waited for it while the site was loaded. But that worker was still about half idle while the views were created, for which the budget is no cure. Every scan goes at the pace of its slowest worker, and each worker sorts one scan's pages on one thread. Which of those matters more has not been measured.
Before parcels landed at the bottom, compactions took about three cores of a worker of seven in that phase, which is all the threads that RocksDB has for them.

On twelve machines of five cores, at 185,000 reads a second, which was 70% of their peak, a worker was destroyed. That build also had parcels that land at the bottom and other changes, so this is not the budget's gain by itself. The figures are of one run, in cores, as the mean of the eleven workers and the worst.

| Seconds from the start of the copies | Idle | Copies | Compactions | Reads a second, on average |
|---|--:|--:|--:|--:|
| Calm | 0.92; 0.44 | 0 | 0.12; 0.34 | 15,300 on each of twelve |
| 0 to 30 | 0.73; 0.50 | 0.28; 0.49 | 0.12; 0.25 | 16,700 |
| 30 to 60 | 0.58; 0.45 | 0.36; 0.47 | 0.15; 0.37 | 16,800 |
| 60 to 90 | 0.61; 0.35 | 0.41; 0.49 | 0.22; 0.40 | 16,800 |
| 90 to 120 | 0.58; 0.42 | 0.35; 0.45 | 0.38; 0.53 | 16,800 |
| 120 to 150 | 0.60; 0.38 | 0.19; 0.50 | 0.45; 0.70 | 17,500 |

So the offered rate was served throughout, about an eighth of each machine stayed idle, and no worker's compactions passed 0.7 cores, where they had taken two. The share was 6 to 13% on average, so copies ran mostly on their floor of half a core. That floor is what sets the time of a rebuild at this load.
