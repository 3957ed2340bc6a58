# The figures of release 0.4

[The manual](../docs/performance.md) has the results. This has how they were taken, what did not fit there, and what went wrong. The page that it replaced is [kept](figures-before-0.4.md).

There were three comparisons, each on a fresh virtual machine of 32 cores (AMD EPYC). The old and the new version took turns three times, and the new version's `lanternpost` and scripts drove both.

| | New | Old | Builds | Seconds that all cores together waited for the host, in each run: new, and old |
|---|---|---|---|---|
| The site | `357442f2` | 0.3, `0aaccf10` | release builds, each with its own profile | 196; 2; 1, and 74; 3; 14 |
| The shapes, writes and transfers | `e31c6348` | `47da5bb` | no profile, no link-time optimization | 2; 8; 6, and 2; 1; 2 |
| The rest | `22022e0c` | 0.3 | as in the row above | 54; 0; 1, and 125; 28; 1 |

## The site

Each peak at 500,000 accounts ran alone. The rest ran side by side on separate cores: two clusters of the new version, each with four cores for its load, or two of 0.3 and the peer, with two or three. So the old version and the peer had one neighbour more.
Every peak and trial started on a fresh copy of the loaded site, with cold caches. Rates were fixed, and each was chosen by whether the last had held. So a held rate is a lower bound, and Weir's steps are 25,000 or more apart.

| Offered, thousands a second | Read p99, ms. Bold was held | Write p99, ms | Failed requests |
|---|--:|--:|--:|
| 500,000 accounts: 120 | **5.3; 4.4; 5.7** | 20; 20; 23 | 0 |
| 150 | 5,046; **4.4**; 18 | 120; 19; 32 | 6; 0; 0 |
| 0.3: 20 | 24; 7.7; 9.9. The last two failed in the migration's 10 s | 44; 15; 20 | 0 |
| 0.3: 30 | 189; 26; 179 | 65; 42; 63 | 1; 0; 1 |
| 50,000 accounts: 150 | **3.2**; not tried; **4.5** | 18; 22 | 0 |
| 175 | over 10,000; not tried; **5.5** | 126; 23 | 53,171; 0 |
| 200 | 22; **6.5**; 171 | 42; 31; 71 | 0 |
| 240, in the second run | 561 | 71 | 0 |
| 0.3: 90 | **7.5; 3.3**; 17 | 26; 16; 24 | 0 |
| 0.3: 120 | 6,390; 4,178; 4,112 | 43; 33; 41 | 0 |

The first run had the busiest host. It collapsed at 175,000 after it had nearly held 200,000, and the cause was not traced.

| At the peak | Reads a second | µs a read | Write p99, ms | Failed requests |
|---|--:|--:|--:|--:|
| 500,000 accounts | 255,031; 283,072; 292,721 | 31; 28; 27 | 55; 55; 57 | 2; 2; 2 |
| 16 workers | 252,429; 199,384; 198,953 | 60; 76; 77 | 64; 69; 71 | 0 |
| 0.3 | 65,592; 82,229; 77,316 | 121; 96; 103 | 51; 42; 43 | 5; 3; 2 |
| The peer, once | 9,182 | 879 | 71 | 7, with its other peak |
| 50,000 accounts | 308,723; 283,213; 291,490 | 26; 28; 27 | 81; 74; 83 | 0 |
| 0.3 | 160,759; 175,637; 158,303 | 49; 45; 50 | 38; 41; 39 | 0 |
| The peer | 38,749; 48,472; 44,244 | 242; 202; 215 | 75; 61; 71 | 0 |

Writes wait longer at the new peak than at 0.3's, where there are also fewer of them. The two failed requests come back in every run of four workers, with about 300 retries. Which they were was not recorded.
After each of the new version's peaks at 50,000 accounts, 587 answers equalled their views' queries (`--verify 2`). The other runs left that comparison out.

The peer held 26,069; 32,609; 21,047 at 50,000 accounts, in searches of four trials, and lost 31,000; 38,778; 25,029. At 500,000 it takes about ten minutes to load and tune, so it ran only once, alone, before the turns began.
It had 2 GB of buffers, as at the smaller size, with the page cache behind them. Reading keyed views alone, it reached 13,292. Against that, 120,000 is nine times.

## The shapes

Two clusters ran at once, as `scripts/reach` has them. PostgreSQL took turns with the new version only.

| | PostgreSQL, thousands of reads/s | µs a read | Write p99, ms | Slowest cold read, ms | The first version's |
|---|--:|--:|--:|--:|--:|
| `count` | 109; 101; 105 | 24; 35; 32 | 35; 38; 35 | 75; 76; 59 | 302; 352; 285 |
| `hot-partner` | 108; 102; 88 | 38; 35; 31 | 36; 36; 35 | 85; 62; 84 | 383; 232; 353 |
| `first-page` | 61; 59; 48 | 34; 38; 36 | 34; 34; 33 | 43; 35; 52 | 3,332; 5,633; 5,968 |
| `ranked` | 79; 76; 70 | 27; 32; 30 | 34; 35; 34 | 356; 446; 392 | 3,350; 2,700; 3,155 |
| `charts` | 88; 88; 83 | 26; 28; 27 | 22; 23; 36 | 38; 46; 51 | 14; 19; 17 |
| `merge` | 8.3; 7.7; 6.2 | 79; 91; 78 | 19; 20; 25 | 120; 91; 62 | 5,662; 5,420; 5,661 |
| `ranked-merge` | 35; 37; 30 | 75; 83; 75 | 27; 29; 28 | 1,246; 1,157; 1,210 | 15,000, when the load gave up |

Every run ended with no wrong or stale answer, of about 740,000 that were checked in each of the new version's. A filter of the output cut off the counts of retries and of unanswered requests, so those are not known.

**The two merges are slower than [the last figures](figures-before-0.4.md#views),** by about a quarter and a third at the median. The machine and the kind of build differ, and 0.3 was not run beside them, so this neither shows nor rules out a loss.

## Writes

The rates were tried from 50,000 down, each on a fresh copy of the site, until one held. At 50,000 the cluster kept up, on 19 of its 24 cores, and the median read took 7 to 10 ms. One run had 31 retries. At 40,000 it used 18 to 19 cores.

At `READ COMMITTED`, `transfer` ran 2,847; 2,777; 2,894 times a second. In one run, `queue` had 4,669, `hot-row` 550, `increment` 11,155 and `vote` 11,342. Runs of `transfer` took 5 s, and the others 3.

## The rest

Three things ran at once: an application on 14 cores, the 32 workers on 12, and hits on 6. PostgreSQL's applications ran beside `scripts/contention`, `scripts/follow`, `scripts/watches` and `lanternpost queries`.
The applications ran under `lanternpost host`, with `--warmup 8 --seconds 10`. The marketplace left out `price_guide`, and was not loaded again between its two mixes. The queries' figure is the mean of the four rounds that fitted in a minute. With `session` they had 112%; 110%; 102% of the view's rate.

**Two of the new version's three runs were lost.** Only the end of a run's output was kept, and errors from `pgbench` had filled it: duplicate keys in one run, and in the other only the shutdown that follows a failure. `scripts/contention` starts four of them, each seeded by the clock's microsecond. Two with the same seed insert the same keys.
The seeds of those runs were not recorded, but equal seeds give the same errors, and one start in 60 had them on another machine. The script now asks for random seeds. The run that is left was the one with the quietest host, so compare it with 0.3's third.

| `make count-reads`: 1M accounts, 32 workers of 640 MiB on 8 cores, at the peak | New, one run | 0.3 |
|---|--:|--:|
| Reads a second | 32,994 | 5,229; 5,498; 14,814 |
| µs a read. The goal is 100 | 237 | 1,489; 1,433; 531 |
| Lookups in the store for a read | 0.9 | 28; 38; 8.3 |
| Sends for a read | 1.5 | 6.8; 6.8; 4.6 |
| Misses | 60% | 71%; 69%; 58% |
| Failed requests | 0 | 0; 1; 0 |
| Loading, s, on 9 and 10 cores | 345 | 299 |

| Cached reads | New, one run | 0.3 |
|---|--:|--:|
| One row, µs | 19 | 26; 32; 20 |
| A page | 29 | 37; 31; 28 |
| Twenty keys | 71 | 69; 62; 56 |
| A transaction | 232 | 291; 308; 217 |
| A `strict` read | 65 | 90; 75; 57 |
| Connecting | 125 | 156; 151; 169 |
| Hits on one core, thousands a second | 73 | 60; 54; 75 |
| Redis beside it | 107 | 71; 81; 82 |
| Pipelined | 1,045 | 752; 823; 925 |
| Redis beside it | 1,424 | 1,382; 1,194; 877 |

Twenty keys in one `IN` cost more than in any of 0.3's runs, and PostgreSQL's figure beside it was near its lowest. One run cannot say whether that is a loss.

Read p99 at the applications' peaks was 15 ms for the marketplace, 42 at 4 reads a write, and 110 for `forge`. PostgreSQL's were 450 to 626, 381 to 503, and 36 to 43. Write p99 for `billing` was 27 ms against 7 to 11.

## Not measured again

Heavy keys after a restart, the cost of following a write on many workers, storms, faults other than a worker's crash, fills, large queries, bulk work, and data beyond memory. [Their last figures](figures-before-0.4.md) are mostly single runs on a busy machine.
