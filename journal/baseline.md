# The baseline

The first version that did the whole job is commit `47da5bb`, tagged `baseline`. Later figures are compared with these.

**Method.** `make bench`, with and without `--keyed-only`, on a quiet 32-core machine (AMD EPYC, virtual): 14 views, scale 5, 40
reads per write, 48 reading connections. Each system had 4 cores, and Weir's ran three voters and three workers of one thread, with
`--view-memory 128MiB`. To save time five benchmarks ran at once on separate cores, so they shared the disk and the caches. An answer
has about 2.8 rows. No answer was wrong or stale in any run.

**Peaks,** in closed loop at a depth of about 26 (30 for PostgreSQL). The keyed peak comes first and starts cold, which is why Weir's
is the lower.

| Reads/s | Keyed views | Miss ratio | All views | Miss ratio |
|---|---|---|---|---|
| Weir, run 1 | 34,500 | 30% | 44,264 | 18% |
| Weir, run 2 | 33,830 | 30% | 45,023 | 18% |
| Weir, run 3 | 39,225 | 28% | 47,363 | 18% |
| PostgreSQL 15, run 1 | 36,263 | | 316 | |
| PostgreSQL 15, run 2 | 36,349 | | 354 | |

**Held rate.** One search each, every trial in the order run. Times are milliseconds, over the whole trial; a trial can also fail in
one window. Weir's trials have a migration and a crash, PostgreSQL's only the migration. Reads were at a depth of 1 to 2.3.

| | Reads/s | Read p99 | p99.9 | Write p99 | Miss ratio | Held |
|---|---|---|---|---|---|---|
| Weir, all views | 17,725 | 119 | 194 | 59 | 15% | no |
| | 8,863 | 6.7 | 17 | 15 | 16% | yes |
| | 12,526 | 9.1 | 22 | 19 | 14% | no |
| | **10,540** | 5.7 | 16 | 14 | 14% | yes |
| Weir, keyed | 13,534 | 161 | 371 | 50 | 17% | no |
| | 6,740 | 3.4 | 10 | 11 | 18% | yes |
| | 9,548 | 11.5 | 34 | 21 | 21% | no |
| | **8,017** | 4.6 | 14 | 11 | 21% | yes |
| PostgreSQL, all views | 126 | 367 | 471 | 17 | | no |
| | 65 | 393 | 487 | 4 | | no |
| PostgreSQL, keyed | **14,529** | 2.8 | 5 | 6 | | yes |
| | 29,082 | 30 | 49 | 35 | | no |
| | 20,569 | 12.7 | 26 | 27 | | no |
| | 17,239 | 9.6 | 23 | 22 | | no |

So on keyed views PostgreSQL held 1.8 times what Weir did. With the front page in the mix it held no rate that was tried.
