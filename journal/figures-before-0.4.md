# Figures before release 0.4

This was the manual's page on performance until [release 0.4 was measured](figures-of-0.4.md). It mixes many commits, and single runs on a busy machine. Where it says "Weir", the commit is the one beside the table, or an unnamed one after 0.2.

Figures are from virtual machines with 32 cores (AMD EPYC). Weir's cores run four workers, three voters and all three replicas, and PostgreSQL keeps one copy. There are 40 reads a write unless a figure says otherwise.
A *peak* is the rate when every connection is kept busy. A [*held rate*](../docs/benchmark.md#the-held-rate) is the most that meets targets for latency through a migration and a crash.
Every answer is checked, as [benchmark.md](../docs/benchmark.md) explains.

Runs are given in order, with semicolons between them. Those that are marked *busy* shared the machine with other work, so trust their ratios and their processor times, and not their tails.
The runs of earlier releases are [in the journal](figures-of-the-first-release.md).

## At 500,000 accounts

These are three runs of `SCALE=50 scripts/site --warm-up 50 --seconds 20` at `a1dc22e4`, in turn with release 0.3 on a quiet machine. The second case adds `WORKERS=16 CORES=16`, and the third is `CRASH=1` with `--rate 60000 --migrate --warm-up 60 --seconds 30`.
Neither build had a profile or link-time optimization. At the peak, pipelines were about 21 deep, and an answer had 7 to 10 rows. No answer was wrong or stale, and up to 6 requests of a peak got none.

| | Goal | Weir | Release 0.3 |
|---|---|--:|--:|
| The peak of 4 workers on 8 cores, reads/s | 200,000: **missed** | 187,404; 195,891; 184,455 | 66,824; 71,076; 68,170 |
| Processor time for a read, µs | | 42; 40; 43 | 119; 112; 117 |
| Misses; write p99, ms | | 49%; 65 to 67 | 53%; 41 to 46 |
| The peak of 16 workers on 16 cores, reads/s | 350,000: **missed** | 140,670; 177,651; 173,577 | 79,891; 98,844; 95,215 |
| Processor time for a read, µs | | 107; 85; 88 | 193; 151; 159 |
| Misses; write p99, ms | | 57%; 96 to 98 | 46%; 66 to 79 |
| 4 workers at 60,000 reads/s, through a migration and a crash: read p99, ms | 10, at 120,000 | **Held:** 3.5; 3.8; 3.2 | Not held: over 10,000 |

Sixteen workers are still no faster than four, on twice the cores.

## The whole site

`scripts/reach site` runs the [hard site](../docs/benchmark.md#the-sites), with 8 cores for each system.
These are three runs of `SYSTEMS=weir scripts/reach site --trials 4` at `5430f5d0`, in turn with release 0.2 on a quiet machine, at the default scale of 50,000 accounts.

| | Goal | Weir | Release 0.2 |
|---|--:|--:|--:|
| **The held rate,** reads/s | 100,000 | **93,767; 118,072; 153,812** | 98,785; 146,634; 114,474 |
| The lowest rate that was not held | | 111,508; 140,412; 217,524 | 117,475; 174,378; 136,133 |
| The peak, reads/s | | 197,119; 208,722; 192,264 | 207,666; 217,971; 240,649 |
| Processor time for a read at the peak, µs | 55 | 44; 45; 47 | 43; 38; 37 |
| Loading the site, s | | 16; 18; 20 | 16; 14; 15 |

No answer of 82 million was wrong or stale. The first run **missed** 100,000. The held rate varies too much to show [what the fixes since 0.2 cost](what-the-fixes-cost.md), but the peak is about a tenth lower.

The rest of this section is from before those fixes. These are three runs beside PostgreSQL, at `15fe83e6`. Release 0.1 took turns with it, with `--trials 3 --rate 20000`.

| | Goal | Release 0.2 | Release 0.1 | Tuned PostgreSQL behind Redis |
|---|--:|--:|--:|--:|
| The held rate, reads/s | 100,000 | 130,858; 78,847; 159,028 | 14,143 each time | 22,319; 13,545; 29,635 |
| Times PostgreSQL's | 5 | 5.9; 5.8; 5.4 | | |
| The lowest rate that was not held | | 185,062; 93,766; 224,900 | 20,000 | 26,542; 16,107; 35,243 |
| The peak, reads/s | | 163,572; 197,117; 198,785 | 25,314; 36,170; 30,628 | 55,796; 56,942; 52,385 |
| Processor time for a read at the peak, µs | 55 | 53; 42; 47 | 324; 240; 280 | 168; 170; 179 |

No answer was wrong or stale. The second run **missed** 100,000. The machine's host took the most time from that one, and PostgreSQL fell too.

| At 70% of that peak, one run each | Read p99 before and during, ms | Write p99 | The goal is twice |
|---|--:|--:|---|
| An index of 10M rows is backfilled | 3.1; 5.9 | 17; 23 | met |
| A new ranking of them is first read, which takes 1 s | 3.4; 397 | 19; 120 | **missed** |
| The most used view is replaced | 4.1; 11.4 | 21; 24 | **missed** |
| The busiest worker is killed; the leader | within twice again at once; after 0.9 s | | met: within 2 s |

No request failed. Writes paused for at most 22 ms, and for 501 at the leader's death. The commands are `lanternpost migrations --rows 10000000 --watch-s 15` and `lanternpost faults --faults kill,leader`, with the flags that `scripts/reach site` gives.

| One run each (busy) | Goal | Measured | Command |
|---|---|---|---|
| From a start to 80% of the peak (quiet) | 15 s | 81% between 10 and 20 s | `SCALE=2 scripts/site --warm-up 0 --seconds 40` |
| Twice the peak of the small site is offered | 80% of the peak is served | 124%, so that peak was too low. Nothing was refused, and read p99 was 3.6 s | `lanternpost rows --rows overload` |
| 10,000 connections, against 100, on one core | 80% | 75% | `lanternpost rows --rows connections` |
| Misses of a cold view on 6 cores, beside 20,000 other reads a second | 100,000 a second | 108,000 a second, with a median of 6 ms | `lanternpost storm --scale 100 --cores 6 --node-threads 2 --memory 3GiB --rate 20000` |
| Three times as many are offered | the excess is refused in 20 ms | 92,000 a second are filled. Refusals have a p99 of 32 ms, and the other views' goes from 3.1 to 4.2 | the same |

## Views

Creating a view whose indexes exist reads no rows, and nor does a write for views that nobody reads (`cargo test --test laws`).

These are [the seven shapes](../docs/benchmark.md#seven-shapes), in three runs of `scripts/reach shapes --write-seconds 0` at `0745ca01`. Release 0.1 and the first version, `47da5bb`, took turns with it. No answer was wrong or stale.

| Peak, thousands of reads/s | Weir | Release 0.1 | The first version | Times PostgreSQL's | Goal | Slowest cold read, ms |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 170; 303; 223 | 108; 138; 87 | 99; 78; 98 | 2.1; 2.7; 2.2 | 3: **missed** | 134 |
| `hot-partner` | 206; 279; 287 | 80; 129; 84 | 42; 35; 45 | 2.5; 2.6; 3.2 | 3: **missed** | 184 |
| `first-page` | 138; 307; 241 | 63; 109; 73 | 14; 11; 15 | 3.4; 4.7; 4.4 | 3 | 59 |
| `ranked` | 221; 305; 306 | 109; 154; 102 | 17; 17; 20 | 4.0; 3.7; 4.4 | 3 | 282 |
| `charts` | 255; 419; 353 | 133; 223; 132 | 142; 112; 122 | 3.8; 4.5; 4.0 | 3 | 659 |
| `merge` | 139; 107; 136 | 27; 39; 39 | 0.04; 0.04; 0.05 | 28; 14; 23 | 10 | 254 |
| `ranked-merge` | 116; 154; 155 | 33; 53; 32 | 0.009; 0.005; 0.011 | 4.9; 3.8; 4.7 | 10: **missed** | 971 |

The goal for a cold read is 250 ms, apart from a heavy key's first, which the three rankings have. Creating a shape's views took at most 2.6 s, where 0.1 computed those keys in up to 18.
Write p99 at the peak was 18 to 39 ms, and 16 to 53 with 0.1.

### Heavy keys

`scripts/cold-keys`: 2M stories with 24M votes, on 12 workers that share 8 cores and have just started. One run at `1813f432`, *busy*. [The journal](cold-keys-at-size.md) has the others.

| The first read of | Goal | Seconds |
|---|---|--:|
| the ranking of all stories | one parallel scan | 2.1 |
| the largest topic's ranking, of 150,000 stories; its total; the largest tag's related tags | 1 | 0.23; 0.22; 0.43 |
| 10,000 topics by Zipf's law, from 48 connections at once: the slowest of 20,000 reads | | 2.4 |

### Following writes

A worker works on a write only if it holds a key that the write can reach. Where that key is in another table, as a vote's topic is, the write's gateway looks it up and the write carries it.
That is done from three workers on, and only for views that are being read. A write may wait 20 ms for those lookups, or up to 500 if they are usually slow.

Every worker that holds keys of a view still works out each write beneath it if the view is whole, if its key is an expression or an aggregate, or if the way to its key passes more than 64 rows. `weir_far_keys_unknown_total` counts the last kind.

One run of each, *busy*, on four or five cores, of builds without a profile or link-time optimization. Times differ by up to a half between runs. [The journal](far-keys.md) has the others.

| For each write | Goal | 16 workers, 2,600 writes/s | 48 workers, 1,000 writes/s |
|---|--:|--:|--:|
| Lookups at its gateway; at all workers | | 0.8; 1.5 | 1.1; 5.6 |
| What each worker pays whatever it holds, µs | 1: **missed** | 3.2 | 2.5 |
| Following, on all workers, µs | 600 for the whole write: **missed** | 238 | 618 |
| Bytes at each worker | | 66 | 71 |

```
SCALE=2 CORES=4 WORKERS=16 MEMORY=512MiB PROFILE=1 scripts/site --rate 800 --reads-per-write 0.3 --writers 256
SCALE=2 CORES=5 WORKERS=48 MEMORY=512MiB PROFILE=1 scripts/site --rate 500 --reads-per-write 0.5 --writers 192
lanternpost rows --rows hot-story --views 300 --scale 9 --cores 7 --node-threads 2 --memory 2GiB --view-memory 512MiB --writers 768
```

In the last, one story took the goal's 20,000 votes a second, with a p99 of 150 ms, beside 2,000 reads of all views. That lasted only 3 s, since each account votes once.
On 24 quiet cores, beside 20,000 reads, `bc8aa5f5` held 25,000 writes a second with a p99 of 13 ms. The goal of 50,000 is **missed:** at `15fe83e6` too, that rate queued for over 10 s (`SCALE=2 CORES=24 THREADS=6 scripts/site --rate 20000 --reads-per-write 0.4 --writers 2048 --threads 7`).
270 further views that nobody reads added 14% to a write's processor time, indexes included (`lanternpost rows --rows write-cost`).

## Fills and queries

What a read costs when its answer is not cached. `scripts/fills` gives the first table and `scripts/large-queries` the second. Both are *busy*, and the second is of a build without link-time optimization.

| A warm read that misses, µs | One row | A page of 20 | A feed of 30 lists |
|---|--:|--:|--:|
| The whole read | 5.2 to 5.5 | 15 to 17 | 30 to 31 |
| A pipelined hit, for comparison | 1.0 | 2.1 | 3.0 |
| The goal for a fill, which each **misses** | 3 | 10 | 20 |

| A query of a million rows, ms | Weir | PostgreSQL |
|---|--:|--:|
| A whole sort | 912 | 2,373 |
| A window function | 1,448 | 1,141 |
| `count(*)` | 59 | 32 |
| A hash join | 837 | 457 |
| 100,000 groups | 1,288 | 323 |
| A deep page | 106 | 17 |

Each is one run. PostgreSQL's own figures moved by up to half between two runs.

### The store's reads

One thread, in µs, *busy*. From files, the figures are [two runs](direct-reads.md) on the site's store, of 64 million entries.

| What | Goal | From files | Through RocksDB, as for a key just written |
|---|--:|--:|--:|
| A list that is absent | 1 | 4.0; 1.6 | 16; 18 |
| The first 32 rows of a list | 1 | 29; 12 | 44; 47 |
| The last 32 | 1 | 28; 13 | 52; 47 |

From memory, they are one run of `cargo test --release -p weir-store --lib lookups_and_edits -- --ignored --nocapture`, on 16 million entries.

| What | Goal | In batches of 16 | Alone |
|---|--:|--:|--:|
| One row | 0.6 | 0.3 | 1.1 |
| A list that is absent | 0.6 | 0.2 | 0.9 |
| The count of a list | 0.6 | 0.3 | 0.9 |
| Its first or last 10 rows | 1 | 1.4 | 2.0 |

## Hits, and other ways in

What a read costs when its answer is cached. `scripts/ways-in` gives one worker of one thread and its voter two cores, and PostgreSQL the same, with eight clients that do not pipeline.
The figures are the servers' processor time in µs, in one run (busy) at `f44ea638`.

| Way in | Weir | PostgreSQL |
|---|--:|--:|
| One row: prepared, unnamed, as text | 14, 16, 15 | 32, 59, 51 |
| The same by TLS | 15 | 34 |
| A page of 20 rows, and in binary through one client | 28, 48 | 51, 60 |
| Twenty warm keys in one `IN`: prepared (the goal is 20), as text | 31, 36 | 75, 157 |
| Ten reads before one Sync | 29 | 89 |
| A transaction of three reads | 117 | 126 |
| A `strict` read, and a row of a table | 31, 30 | 30, 26 |
| `SELECT 1` | 15 | 25 |
| Connecting and one read, and the same by TLS | 64, 3,000 | 5,500, 12,000 |
| 200,000 rows, in ms: `SELECT`, `COPY TO`, in binary | 140, 169, 110 | 138, 155, 118 |

On one core (`lanternpost rows --rows hits --cores 1`, busy), hits come at 0.80 and 0.95 of Redis's rate one at a time, and at 1.00 and 1.02 when pipelined. The goal is 1 for both. Those are two runs of Weir against one of Redis, whose own rate varies widely.

On Noria's `vote`, one worker and its voter ran 2.1 times as many statements as ReadySet of May 2026 and its PostgreSQL, on the same two cores. With only reads, pipelined, they ran 15 times as many. That is [one busy run](a-flat-profile.md#beside-readyset).

### A view's query, sent against the tables

`lanternpost queries --cores 8 --workers 4 --node-threads 2` has 64 clients that do not pipeline. In three runs, the query had 97%, 100% and 102% of the view's rate with `session`, against a goal of 90%.
By default it had 51%, 55% and **49.7%**, against 50%. Each is the mean of six rounds, which ranged from 35% to 64%.

## Watches

`scripts/watches` puts 100,000 watches of a story's votes on one worker of two threads, and sends 1,000 votes a second through others. One run, *busy*.

| | Goal | A key each | 20 to a key |
|---|--:|--:|--:|
| From a vote's sending to its watcher, p99 in ms | 100 | 12 | 16 |
| Memory for a watch, with its answer, KB | 1 without that | 0.9 | |
| The same with its key's cells | | 2.0 | 0.5 |

## Writes and transactions

These are on tables with indexes, beside PostgreSQL with the same durability.

`DURATION=3 JOBS=100000 scripts/contention` runs `pgbench` with 32 clients that never retry. Each system shares 8 cores with them. The figures are transactions a second in two *busy* runs,
and none failed or was lost. With so few clients a rate is set by the time for a commit, which is 2 to 4 ms where PostgreSQL's is about 1.

| Workload | Goal | `SERIALIZABLE` | `READ COMMITTED` | PostgreSQL | |
|---|---|--:|--:|--:|---|
| `queue`: take a job by `SKIP LOCKED`, and update it | half of PostgreSQL | 3,091; 3,534 | 1,751; 3,431 | 2,581; 2,640 | met |
| `claim`: the same in one statement | half of PostgreSQL | 1,775; 3,158 | 1,338; 3,307 | 2,585; 2,910 | met |
| `transfer`: pgbench's TPC-B-like script, 32 branches | | 1,011; 2,224 | 1,215; 2,135 | 10,442; 8,712 | |
| `increment`: `n = n + 1` on one row | | 6,420; 8,978 | 5,418; 8,228 | 2,361; 1,063 | |
| `vote`: insert a reference to one story | | 5,900; 7,411 | 6,216; 7,785 | 24,430; 14,553 | |
| `upsert`: count by skewed keys | | 5,711; 8,189 | 5,775; 8,868 | 13,921; 3,970 | |
| `hundred-rows`: insert 100 rows, with a second index | | 1,117; 1,250 | 1,164; 1,206 | 4,138; 3,997 | |
| `increment` with `CLIENTS=384`, one run | | 30,449 | 26,749 | 1,494 | |
| `vote` with `CLIENTS=384`, one run, with no view | 20,000 | 25,943 | 25,688 | 11,524 | met |

| Three quiet runs, with `DURATION=4` | Goal | `SERIALIZABLE` | `READ COMMITTED` |
|---|---|--:|--:|
| `hot-row`: all lock one row, and then update it | 500 | 523; 618; 698 | 558; 604; 767 |
| `ordered-ids`: insert with an identity | | 10,384; 11,842; 13,840 | 10,735; 11,800; 13,968 |
| That against `cached-ids`, with `CACHE 1000` | 80% | 87%; 86%; 84% | 88%; 82%; 81% |

The next holder of a row waits until the last one's commit has reached its worker, which limits `hot-row` and `transfer`. An ordered id costs a round trip to the leader.

| One write, *busy* | Goal | Measured | Command |
|---|--:|--:|---|
| Processor time on all nodes at the peak, with two or three indexes and no view, µs | 190 | 216 | `pgbench` with 384 clients, on [a mix of three writes](the-cost-of-an-entry.md) |
| The same at 2,500 writes a second, where an entry has only a few, µs | | 1,005 | the same with `-R` |
| Bytes of log | 150 | 50 | the same |
| The leader's check, and each voter's history of it, on the hard site, µs | 10 together | 9 and 5 | `SCALE=1 PROFILE=1 scripts/site --reads-per-write 0.2` |

That mix ran 24,600 times a second on 8 cores. On the hard site, [200 cores took 50,000 writes a second](on-separate-machines.md#run-3-the-full-run) with almost no reads.

## Loads, indexes and the disk

What it costs to store rows in bulk, with three replicas. `scripts/bulk target/release/weir` gives the table: three workers of 2 GiB on eight reserved cores of a busy machine,
and 3 million rows of about 50 bytes. A client writes to another table meanwhile, so the work yields half its time. Processor time is that of all nodes, with compactions. The build was not guided, and a profiler ran. `DELETE` is from an earlier one.

| What | Goal | Rows for a second of processor | Seconds | Longest write to another table, ms |
|---|---|---|---|---|
| `COPY` | 250,000: **missed** | 90,000; 98,000 | 15.3; 14.0 | 19; 25 |
| One index | 250,000: **missed** | 155,000; 192,000 | 11.6; 11.3 | 24; 19 |
| Three indexes in one transaction | 250,000: **missed** | 223,000 | 24.4 | 20, and [once 55,000](bulk-at-full-size.md#beside-clients) |
| `UPDATE` of a million rows, with two indexes | atomic, and no stall | 24,000 | 14.4 | 33 |
| `DELETE` of a million rows, with five | the same | 33,000; 28,000 | 21.6; 48.3 | 23; 21 |
| An empty worker copies 690 MB, in 15 million entries | 150 MB/s for a core: **missed** | 477,000 | 16.9 | 22 |

An account of the site takes 12.2 KB of files on three replicas, against a goal of 15. That is three times what one worker had, a minute after `lanternpost load --views 300 --scale 30 --one-migration`, and before any read was learned. As the load ended it had 15.2.

With files of ten times `--memory` and no page cache, skewed reads ran at 14,000 to 17,000 a second, and an earlier build at 35,000 to 53,000 with room for all. That is under 40%, against a goal of 60%: **missed** (`scripts/beyond-memory`, two threads).

## Following PostgreSQL

`scripts/follow --seconds 12` runs PostgreSQL 15, `pgbench` at scale 30, three voters and three workers on eight reserved cores of a busy machine.
The [first copy](../docs/moving.md) of 3 million rows ran at 870,000 to 1,140,000 a second in nine runs, against a goal of 500,000. Under `pgbench` at its peak, a commit should be visible within 100 ms at p99:

| The upstream (`--set`) | Commits a second | Until visible, p50, ms | p99, ms |
|---|---|---|---|
| As installed | 4,680; 5,489; 5,401 | 18; 17; 17 | 36; 34; 35 |
| `fsync=off` | 13,677; 12,897; 13,663 | 33; 35; 40 | 85; 80; **102** |
| `synchronous_commit=off` | 12,300; 11,263; 14,270 | 90; 73; 59 | **187; 157; 169: missed** |

PostgreSQL sends only what it has flushed, so in the last case Weir must first ask it to. As installed, a strict read's median is 5 to 8 ms when idle, and 35 ms under `pgbench`.
In one run each, an `UPDATE` of a million rows took 9 s to apply, and 300 small tables took 18 s to subscribe to and 10 s to cut over.

What recoveries and limits cost is [in the journal](recovery-in-detail.md#what-faults-and-limits-cost).
