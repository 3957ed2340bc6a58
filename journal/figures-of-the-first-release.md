# Figures of release 0.1 and before

These are the runs that were made up to `b762a0f`, when counts and rankings were [stored tables](stored-tables.md). "The present design" here is that one. Today's figures are in [docs/performance.md](../docs/performance.md).

The layer that serves views was rebuilt after `3a4b18c`. Everything up to [the earlier design](#the-earlier-design) is of the present one.

## The present design

In short, Weir serves hard views about one and a half to three times as fast as a PostgreSQL that was denormalized by hand, and feeds hundreds of times as fast as it used to.
It misses its goals for feeds, for more data and for more workers. It misses by far those for a whole site, where it at best equals a tuned PostgreSQL behind Redis.

Figures are from 32-core virtual machines (AMD EPYC) that ran only the benchmarks. Unless it says otherwise, each system has 8 cores and there are 40 reads a write.
Weir's cores run four workers, three voters and all three replicas, and PostgreSQL keeps one copy. Two or three systems run at once on separate cores, and share
the disk and the caches. [benchmark.md](../tools/lanternpost/README.md#measuring-the-goals) explains the loads. A *peak* is the rate when every connection is kept busy, and a
[*held rate*](../docs/benchmark.md#the-held-rate) is the most that meets targets for latency through a migration and a crash.

**Every run is given,** in order, with semicolons between runs. No answer that was checked was wrong or stale. Three commits were measured, each on a machine of its own:

| | Commit | How long the machine's 32 cores together waited for its host, in a run of 1 to 14 minutes |
|---|---|---|
| A | `3555177` | 0 to 20 s |
| B | `d763daf` | 0 to 81 s, and 193 s in `workers` |
| C | `6331fa9` | 1 to 681 s. **This host was busy,** so C's figures are the roughest, and say little about what changed since B |

### Goals and results

The last column is the step to run, as in `scripts/reach shapes`.

| What | Goal | Measured | Commits | | Step |
|---|---|---|---|---|---|
| peak against PostgreSQL by hand: `merge` | 10 times | 3.6; 2.6; 2.7; 6.7 | A; A; A; C | **missed** | `shapes` |
| `ranked-merge` | 4 times | 2.2; 1.9; 1.5; 1.9 | the same | **missed** | `shapes` |
| `first-page` | 2 times | 2.8; 1.7; 1.6; 3.0 | the same | **missed** in two runs of four | `shapes` |
| `count` | 1.5 times | 1.8; 1.4; 1.1; 1.9 | the same | **missed** in two runs of four | `shapes` |
| `hot-partner` | 1.5 times | 1.7; 1.3; 1.2; 2.0 | the same | **missed** in two runs of four | `shapes` |
| `ranked` | 1.5 times | 3.0; 2.4; 2.2; 2.8 | the same | met | `shapes` |
| `charts` | 1.5 times | 2.6; 3.2; 2.6; 2.8 | the same | met | `shapes` |
| a bystander's p99 beside the worst shape | 5 ms | 13; 12; 11; 12 | the same | **missed** | `shapes` |
| each shape's peak with ten times the data | 70% | from scale 1, `count` alone: 47%; from scale 0.3: 45% to 145% | B; C | **missed** by `count` and `ranked` | `tenfold` |
| the slowest cold read, with ten times the data | 250 ms | at scale 10, `count` alone: 23; at scale 3: 111 | B; C | met at scale 3; not known at 10 | `tenfold` |
| each shape's peak at `--memory 512MiB` | 80% | 84% to 130% | A | met, in one run | `memory` |
| from 4 workers to 16, with cores and data in proportion | 3.2 times | 1.45 to 3.1 | B | **missed** | `workers` |
| the hard 300-view site: held reads/s for each core | 12,000 | 1,971; 2,798; 3,264; 1,064 | A; B; B; C | **missed** | `site` |
| the same against tuned PostgreSQL behind Redis | 5 times | 0.63; 1.0; 1.1; 0.48 | the same | **missed** | `site` |
| an independent workload against plain PostgreSQL's peak | 5 times | 7.1; 16; 13 | A; C; C | met | `market` |
| the same at 4 reads a write | 2 times | 2.3; 4.3; 3.3 | the same | met | `market` |
| a hit on one core against Redis, unpipelined | 0.9 times | 0.79; 0.85; 0.83 | A; B; C | **missed** | `hits` |
| the same at depth 32 | 0.7 times | 0.69; 0.69; 0.75 | the same | **missed** in two runs of three | `hits` |
| the worst one-off query, against PostgreSQL's time or the view's own | 5 times at most | 1.6; 1.3 | A; C | met | `one-offs` |

The 6.7 for `merge` is no gain of Weir's: PostgreSQL had under half of its usual rate in that run.

### The seven shapes

Each [shape](../docs/benchmark.md#seven-shapes) is one hard kind of view, measured alone on 8.4 million rows. `f1d689d` is the earlier design, and `47da5bb` is the
[baseline](baseline.md), the first version that did the whole job. They and `3555177` took turns on one machine, three times, under the same load.

```
WEIR=old/weir scripts/reach shapes --systems weir   # for each old binary
scripts/reach shapes                                # the present one, and PostgreSQL
```

| Peak reads/s | PostgreSQL by hand | `47da5bb` | `f1d689d` | `3555177` | Its median against `47da5bb` | against `f1d689d` |
|---|---|---|---|---|--:|--:|
| `count` | 88,002; 103,985; 107,311 | 114,130; 115,806; 110,863 | 159,039; 152,331; 140,294 | 159,597; 145,399; 123,372 | 1.3 | 0.95 |
| `hot-partner` | 92,388; 108,230; 97,664 | 45,521; 42,365; 50,294 | 51,976; 56,131; 48,315 | 158,373; 135,834; 120,057 | 3.0 | 2.6 |
| `first-page` | 44,634; 57,855; 59,990 | 13,663; 13,079; 15,692 | 73,009; 77,004; 62,145 | 124,315; 96,688; 94,265 | 7.1 | 1.3 |
| `ranked` | 63,752; 77,189; 81,313 | 39,078; 27,534; 42,326 | 20,258; 27,123; 13,458 | 189,256; 182,935; 180,255 | 4.7 | 9.0 |
| `charts` | 75,126; 79,346; 71,496 | 176,662; 143,870; 149,275 | 183,188; 157,957; 165,753 | 191,687; 257,425; 183,302 | 1.3 | 1.2 |
| `merge` | 13,799; 15,703; 16,588 | 69; 55; 84 | 55; 69; 60 | 49,607; 40,226; 44,625 | 650 | 740 |
| `ranked-merge` | 27,558; 32,351; 33,850 | 14; 12; 12 | 16; 16; 15 | 59,956; 61,076; 52,021 | 5,000 | 3,800 |

Runs of one binary often differ by a third, and once twofold. So `count` and `charts` show no clear change from `f1d689d`.
The baseline left 2,444 to 3,781 requests unanswered in each run.

The merges miss their goals because a read of one costs 130 to 200 µs. No one thing is to blame: computing the answer is about a third, and the rest is the kernel,
compaction, writes and fetching rows that are not in memory ([the journal](the-cost-of-a-fill.md#rows-on-a-stack)).

The next tables give the least and the most of the same three runs. A *cold* read is one in the first seconds after `CREATE` returns. The *bystander* is a cheap view that is
read while the shape saturates the cluster. The baseline's 15,000 ms is when the load gave up.

| ms | Slowest cold read: `47da5bb` | `f1d689d` | `3555177` | Bystander's p99: `47da5bb` | `f1d689d` | `3555177` |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 263–361 | 344–459 | 12–14 | 16–19 | 7.7–8.5 | 3.8–13 |
| `hot-partner` | 256–278 | 214–287 | 16–24 | 27–29 | 7.1–26 | 4.4–11 |
| `first-page` | 2,542–5,161 | 4,278–4,700 | 23–31 | 750–1,376 | 15–18 | 2.7–12 |
| `ranked` | 2,574–4,540 | 4,264–5,572 | 32–47 | 101–741 | 36–54 | 4.0–13 |
| `charts` | 12–19 | 69–175 | 23–26 | 6.3–25 | 5.0–11 | 6.1–11 |
| `merge` | 5,535–5,670 | 3,250–5,328 | 31–49 | 5,308–5,603 | 5,079–5,407 | 3.2–5.6 |
| `ranked-merge` | 15,000 | 12,134–13,998 | 32–52 | 8,716–9,175 | 1,737–5,636 | 3.1–4.5 |

### Latency against load

![Latency against load for each of the seven shapes, on Weir and on PostgreSQL](latency.svg)

This is one run at `d763daf`, with 3 s at each point, so one stall can make a spike. `pg` is PostgreSQL by hand. Each system is offered a tenth to nine tenths of its own peak.

```
scripts/reach curves | scripts/plot-latency > docs/latency.svg
```

### More data, less memory, more workers, more writes

Each row is one run, of peaks in reads/s. Scale 1 is 8.4 million rows.

| Command | | `count` | `hot-partner` | `first-page` | `ranked` | `charts` | `merge` | `ranked-merge` |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `scripts/reach tenfold`, B | scale 1 | 217,173 | 115,710 | 120,497 | 165,315 | 209,271 | 40,317 | 61,833 |
| | scale 10, stopped after 840 s | 101,537 | | | | | | |
| the same without `count`, B | scale 1 | | 126,981 | 118,825 | 144,067 | 186,102 | 42,842 | 48,284 |
| | scale 10, stopped after 560 s | | | | | | | |
| `SCALE=0.3 scripts/reach tenfold`, C | scale 0.3 | 218,088 | 124,675 | 74,288 | 188,708 | 167,027 | 34,346 | 58,886 |
| | scale 3 | 97,560 | 104,908 | 107,597 | 92,958 | 154,121 | 35,979 | 43,636 |
| `scripts/reach memory`, A | 4 GiB | 132,359 | 105,500 | 113,705 | 182,570 | 151,388 | 44,652 | 52,085 |
| | 512 MiB | 156,872 | 126,744 | 110,571 | 169,437 | 197,071 | 37,479 | 51,740 |
| `scripts/reach workers`, B | 4 workers, 4 cores, scale 0.5 | 70,411 | 51,387 | 30,184 | 43,906 | 68,986 | 10,014 | 19,829 |
| | 16 workers, 16 cores, scale 2 | 104,860 | 74,461 | 75,599 | 99,535 | 213,740 | 28,702 | 48,894 |
| `scripts/reach shapes`, C | PostgreSQL | 82,649 | 68,523 | 38,634 | 60,898 | 69,678 | 5,839 | 25,513 |
| | Weir | 158,211 | 135,859 | 115,014 | 171,708 | 192,049 | 38,849 | 48,721 |
| the same with `--reads-per-write 4`, C | PostgreSQL | 28,214 | 21,786 | 26,117 | 23,908 | 25,929 | 8,260 | 12,673 |
| | Weir | 64,780 | 51,219 | 48,948 | 48,096 | 58,086 | 25,305 | 16,537 |

At scale 10, creating `count` took 123 s, and the time ran out before a second shape was done. The run at scale 0.3 had a busy host (502 s of waiting), and a larger
data set cannot really make `first-page` faster: read its ratios as rough. In `workers`, where each worker has one core, the slowest cold read took 255 ms on 4 workers
and 360 ms on 16, and the bystander's p99 reached 36 and 84 ms. On another machine, at `cd29a25`, `ranked` alone at scale 10 took 377 s to load and 123 s to create, which is why
those runs were cut short. It then served 217,443 reads/s, and its slowest cold read took 49 ms.

These are the likely bottlenecks. The processor times were measured; the causes are argued from them.

| Miss | Bottleneck |
|---|---|
| Ten times the data | A read of `count` took 79 µs in place of 36. With ten times the keys, more reads are of one that the worker has not seen, and go to RocksDB |
| 16 workers | A read of `count` took 139 µs in place of 56. A worker holds 3 shards in 16 and not 3 in 4, so most upqueries cross the network, and each worker fills its own cache |
| The bystander | Seven processes and their compactions share eight saturated cores. A worker shares out only its own threads' time, and its thread may wait milliseconds for a core |
| A hit | Without pipelining it is mostly two system calls, as in Redis. The rest is PostgreSQL's protocol, which has several messages each way for one read |

### Whole applications

`scripts/reach site` runs [the hard site](../docs/benchmark.md#the-sites), with 300 views at scale 5.

| Reads/s, at A; B; B; C | Held rate | Lowest rate lost | Peak, all views |
|---|---|---|---|
| Weir | 15,770; 22,382; 26,114; 8,510 | 18,753; 31,653; 31,054; 10,120 | 46,882; 27,977; 38,816; 25,300 |
| tuned PostgreSQL behind Redis | 25,134; 22,068; 24,233; 17,556 | 29,890; 26,243; 28,818; 20,878 | 62,835; 46,390; 42,838; 43,889 |
| plain PostgreSQL | not sought | | 423; 328; 409; 402 |

Every rate was lost by latency. Only Weir has a worker killed during its trials. Its peak is taken in its first minutes, while it may still be
[building the orders that reads have asked for](learning-by-waste.md). Loading the site and creating its views took Weir 172 to 195 s, and tuned PostgreSQL 36 to 41 s.
An earlier profile found [no one bottleneck](the-cost-of-a-fill.md#what-is-left): about a quarter of the time was RocksDB, a seventh the hash table of rows in memory, and a tenth each the allocator, the kernel and values.

`scripts/reach market` runs [a marketplace](../tools/workloads/marketplace/README.md) that was written without sight of the engine. Its answers are not checked in this step.

| At A; C; C | Weir: reads/s | p99 of reads, ms | of writes | Plain PostgreSQL: reads/s | p99 of reads, ms | of writes |
|---|---|---|---|---|---|---|
| 40 reads a write | 11,881; 24,499; 23,769 | 180; 26; 29 | 119; 124; 115 | 1,674; 1,554; 1,784 | 559; 626; 578 | 84; 52; 62 |
| 4 reads a write | 3,660; 6,197; 5,440 | 148; 41; 45 | 283; 266; 229 | 1,563; 1,436; 1,663 | 494; 613; 505 | 53; 60; 80 |

### What the gains cost

Counts and rankings are now [stored tables](stored-tables.md), which each write keeps up to date. So a write under one puts three to four times the bytes in the log,
and a ranking takes about twice as long to create, unless many views share it, as in `charts`. A write under `count` takes twice the processor time. Writes that used to be
pushed to many keys have become cheaper. The first two tables are from the three alternating runs of [the shapes](#the-seven-shapes).

| For each write | All servers' processor time, µs: `47da5bb` | `f1d689d` | `3555177` | Bytes of log: `47da5bb` | `f1d689d` | `3555177` |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 130–278 | 115–126 | 186–259 | 19 | 15 | 46–47 |
| `hot-partner` | 947–1,143 | 376–500 | 154–199 | 20 | 13 | 41–43 |
| `first-page` | 166–186 | 129–145 | 120–206 | 104 | 100 | 100 |
| `ranked` | 334–613 | 287–325 | 293–359 | 25 | 20 | 77–78 |
| `charts` | 262–384 | 449–535 | 391–496 | 24 | 20 | 74–76 |
| `merge` | 1,727–2,080 | 2,284–2,402 | 123–199 | 44 | 38 | 37 |
| `ranked-merge` | 6,150–19,657 | 2,189–2,452 | 336–455 | 29–33 | 21 | 75 |

| | Writes' p99 at the peak, ms: `47da5bb` | `f1d689d` | `3555177` | Creating the views, s: `47da5bb` | `f1d689d` | `3555177` |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 28–29 | 22–23 | 19–50 | 5.8–6.2 | 6.9–9.1 | 9.9–12 |
| `hot-partner` | 28–32 | 17–39 | 21–38 | 4.0–4.7 | 4.5–5.3 | 4.6–5.0 |
| `first-page` | 70–82 | 28–34 | 18–34 | 1.3–1.7 | 1.5–1.6 | 1.3–1.6 |
| `ranked` | 50–67 | 51–63 | 23–50 | 6.4–8.1 | 7.9–8.0 | 14–15 |
| `charts` | 32–40 | 19–34 | 39–46 | 10 | 53–61 | 13–15 |
| `merge` | 518–664 | 528–778 | 18–21 | 0.61–0.75 | 0.85–0.87 | 0.60–0.71 |
| `ranked-merge` | 975–1,671 | 856–5,800 | 20–22 | 6.4–7.7 | 5.9–6.2 | 12–13 |

**Disk** is known only roughly. `scripts/reach costs` ran once, at `6331fa9`, and rested 20 s before each measurement. That was too short for the space of the load, or of the shape
before, to be given back, so four sizes *fell*. The other three suggest that a ranking adds about 170 MB over all three replicas, to tables of about 450 MB, and a small count about 50 MB.
PostgreSQL's one copy, with all its indexes, takes about 840 MB. This run had the busiest host of all (681 s of waiting), and its peaks are given only for completeness.

| | `count` | `hot-partner` | `first-page` | `ranked` | `charts` | `merge` | `ranked-merge` |
|---|--:|--:|--:|--:|--:|--:|--:|
| MB before `CREATE` | 798 | 505 | 535 | 471 | 795 | 596 | 449 |
| MB after the reads and writes | 533 | 557 | 428 | 633 | 592 | 395 | 626 |
| reads/s | 26,597 | 62,794 | 70,327 | 104,210 | 49,073 | 34,992 | 38,333 |

## What the fixes for correctness cost

The [bugs](bugs) that were found in `22a265a` were fixed even where that cost speed. The figures above are from before those fixes.
**[Together](#all-the-fixes-measured) they have cost about a sixth of the peak rate of reads, from 7% to 24% by shape, and about a seventh of that of small writes.** The runs are noisy. Nothing has been tuned, and the cause was not traced.

### Measured

`22a265a` and `a96a89f` took turns, three runs each, on a 32-core virtual machine (AMD EPYC) that ran nothing else. Its cores together waited 2 to 42 s for the host
in a run of two minutes. Weir had 8 cores. Each cell is the median, with the least and the most. No answer that was checked was wrong or stale. The fixes between `a96a89f` and `70fb406` are not measured.

```
scripts/reach shapes --systems weir --scale 0.5 --readers 256 --warm-up 4 --seconds 8
target/release/lanternpost host --system weir --cores 8 --workers 4 --node-threads 2 --memory 4GiB "bash $PWD/writes.sh"
```

| Shape | Peak reads/s: `22a265a` | `a96a89f` | Ratio | Processor time for a write, µs: `22a265a` | `a96a89f` |
|---|--:|--:|--:|--:|--:|
| `count` | 145,861 (138,439–159,040) | 123,515 (119,530–139,838) | 0.85 | 202 (166–249) | 184 (173–188) |
| `hot-partner` | 91,790 (83,188–100,400) | 102,661 (73,994–107,203) | 1.12 | 184 (166–239) | 203 (154–224) |
| `first-page` | 82,246 (80,296–86,080) | 85,704 (73,142–98,412) | 1.04 | 150 (117–155) | 142 (131–147) |
| `ranked` | 143,119 (141,234–148,865) | 140,386 (137,786–142,822) | 0.98 | 276 (274–277) | 294 (276–294) |
| `charts` | 174,905 (160,026–177,007) | 165,336 (163,650–178,979) | 0.95 | 291 (272–308) | 295 (278–381) |
| `merge` | 44,157 (43,278–48,523) | 39,572 (36,824–46,496) | 0.90 | 140 (128–158) | 141 (126–155) |
| `ranked-merge` | 49,701 (47,594–49,983) | 46,696 (44,963–48,963) | 0.94 | 266 (259–284) | 267 (235–347) |

The two ranges overlap for every shape, so none shows a clear change. But five medians of seven fell, and three runs cannot rule out a real loss of a tenth or more,
above all for `count`, whose ranges barely meet, and whose read p99 rose from 6.5–7.5 ms to 7.7–9.7. A write puts as many bytes in the log as it did.

| Writes through one worker, beneath a count and a ranking | `22a265a` | `a96a89f` | Ratio |
|---|--:|--:|--:|
| 128 clients: inserts/s | 15,000 (14,413–15,616) | 13,390 (13,145–13,965) | 0.89 |
| their p50, ms | 8.1 (7.8–8.3) | 9.1 (8.7–9.2) | 1.12 |
| their p99, ms | 14.7 (14.2–15.3) | 16.4 (15.7–16.7) | 1.12 |
| one client: inserts/s | 687 (663–699) | 598 (561–694) | 0.87 |
| its p50, ms | 1.37 (1.37–1.45) | 1.56 (1.38–1.72) | 1.14 |
| its p99, ms | 1.90 (1.83–2.00) | 2.55 (1.93–2.58) | 1.34 |
| one `INSERT` of 200,000 rows, s | 1.56 (1.28–1.60) | 1.64 (1.53–1.78) | 1.05 |

With 128 clients every later run was slower than every earlier one. For one client and for the bulk insert the ranges overlap, so those differences are within the noise.

<details><summary><code>writes.sh</code>, which needs <code>psql</code> and <code>pgbench</code></summary>

```sh
db=${DATABASES%% *}; cd "$(mktemp -d)"
psql -q $db <<'SQL'
CREATE TABLE likes (id bigint PRIMARY KEY, video bigint NOT NULL);
CREATE MATERIALIZED VIEW totals WITH (key = 'video') AS SELECT video, count(*) FROM likes GROUP BY video;
CREATE MATERIALIZED VIEW chart AS SELECT video, count(*) n FROM likes GROUP BY video ORDER BY n DESC, video LIMIT 20;
\timing on
INSERT INTO likes SELECT -n, n % 10000 FROM generate_series(1, 200000) n;
SQL
printf '%s\n' '\set id random(1, 1000000000000000)' '\set video random(0, 9999)' 'INSERT INTO likes VALUES (:id, :video)' >like.sql
for c in 1 128; do
    pgbench -n -M prepared -f like.sql -c $c -j 4 -T 10 -l --log-prefix c$c $db | grep -E '^tps|failed'
    cut -d' ' -f3 c$c.* | sort -n | awk -v c=$c '{t[NR]=$1} END {print c, "clients: p50", t[int(NR*.5)], "p99", t[int(NR*.99)], "us"}'
done
```

</details>

### The later fixes, measured

`70fb406` and `4522112` took turns under the same two commands, three runs each, on another machine of the same kind. Its cores together waited 1 to 27 s for the host
in a run of two minutes. No answer that was checked was wrong or stale. Fixes after `4522112` are not measured.

| Shape | Peak reads/s: `70fb406` | `4522112` | Ratio | Processor time for a write, µs: `70fb406` | `4522112` |
|---|--:|--:|--:|--:|--:|
| `count` | 119,439 (118,304–123,020) | 162,269 (144,192–164,977) | 1.36 | 173 (172–193) | 157 (140–167) |
| `hot-partner` | 85,370 (65,562–92,176) | 105,635 (100,831–130,341) | 1.24 | 189 (174–206) | 135 (127–221) |
| `first-page` | 71,514 (68,845–85,225) | 107,796 (77,318–108,568) | 1.51 | 168 (147–209) | 130 (113–151) |
| `ranked` | 130,008 (124,524–148,075) | 159,882 (138,048–161,911) | 1.23 | 306 (291–321) | 280 (254–286) |
| `charts` | 145,910 (138,694–163,021) | 175,603 (168,013–187,019) | 1.20 | 293 (268–334) | 262 (231–284) |
| `merge` | 39,968 (38,446–40,524) | 45,114 (42,872–46,481) | 1.13 | 146 (143–153) | 131 (129–141) |
| `ranked-merge` | 41,570 (33,417–42,826) | 48,507 (44,044–54,857) | 1.17 | 264 (262–291) | 281 (274–295) |

| Writes through one worker, beneath a count and a ranking | `70fb406` | `4522112` | Ratio |
|---|--:|--:|--:|
| 128 clients: inserts/s | 11,695 (11,506–11,843) | 13,996 (13,872–15,109) | 1.20 |
| their p50, ms | 10.4 (10.3–10.5) | 8.7 (8.0–8.7) | 0.84 |
| their p99, ms | 18.8 (18.7–18.8) | 15.6 (15.2–15.7) | 0.83 |
| one client: inserts/s | 608 (591–686) | 653 (628–688) | 1.07 |
| its p50, ms | 1.57 (1.40–1.60) | 1.46 (1.40–1.52) | 0.93 |
| its p99, ms | 2.28 (1.98–2.33) | 2.05 (1.87–2.22) | 0.90 |
| one `INSERT` of 200,000 rows, s | 1.34 (1.29–1.77) | 1.50 (1.44–1.55) | 1.12 |

Nothing is clearly slower: where a median is worse, the two ranges overlap. For five shapes, and with 128 clients, every run of `4522112` was faster than every run of `70fb406`.
For `first-page`, `ranked`, one client and the bulk insert the ranges overlap. A write puts as many bytes in the log as it did.

That gain was not sought, and its cause was not traced, so do not count on it. One commit's runs differ by up to two fifths, `4522112` ran second in each pair, and the host was busiest
in the first run of `70fb406`. Nor can these ratios be multiplied by the earlier ones: the machines differ, and `70fb406` may have been slower than `a96a89f`.

### All the fixes, measured

`22a265a` and `9a7a270` took turns under the same two commands, three runs each, on another such machine. Its cores together waited 5 to 28 s for the host
in a run of two minutes, but 125 s in the first run of `22a265a`. No answer that was checked was wrong or stale. Fixes after `9a7a270` are not measured.

| Shape | Peak reads/s: `22a265a` | `9a7a270` | Ratio | Processor time for a write, µs: `22a265a` | `9a7a270` |
|---|--:|--:|--:|--:|--:|
| `count` | 128,140 (128,067–132,316) | 104,708 (96,127–120,604) | 0.82 | 182 (160–192) | 232 (231–279) |
| `hot-partner` | 92,054 (73,592–92,960) | 80,578 (69,864–81,072) | 0.88 | 164 (163–245) | 216 (211–278) |
| `first-page` | 82,557 (61,415–86,291) | 63,015 (58,578–79,424) | 0.76 | 154 (142–235) | 194 (180–221) |
| `ranked` | 134,858 (114,381–139,822) | 114,789 (110,007–122,120) | 0.85 | 303 (264–315) | 312 (300–330) |
| `charts` | 168,240 (144,491–172,362) | 133,518 (120,444–149,754) | 0.79 | 323 (287–398) | 353 (293–407) |
| `merge` | 41,711 (39,142–50,315) | 32,309 (30,492–35,343) | 0.77 | 139 (120–147) | 150 (137–158) |
| `ranked-merge` | 41,816 (31,560–48,679) | 39,005 (35,529–42,374) | 0.93 | 302 (240–319) | 289 (285–314) |

| Writes through one worker, beneath a count and a ranking | `22a265a` | `9a7a270` | Ratio |
|---|--:|--:|--:|
| 128 clients: inserts/s | 14,898 (14,612–15,400) | 12,765 (11,684–13,327) | 0.86 |
| their p50, ms | 8.2 (7.9–8.3) | 9.5 (9.1–10.4) | 1.16 |
| their p99, ms | 14.5 (14.2–14.8) | 17.4 (16.6–18.8) | 1.19 |
| one client: inserts/s | 623 (616–711) | 647 (471–669) | 1.04 |
| its p50, ms | 1.50 (1.34–1.52) | 1.49 (1.43–2.00) | 0.99 |
| its p99, ms | 2.06 (1.79–2.28) | 2.14 (2.12–3.15) | 1.04 |
| one `INSERT` of 200,000 rows, s | 1.66 (1.39–1.69) | 1.93 (1.79–1.96) | 1.17 |

All seven medians of reads fell, by 7% to 24%. For `count`, `merge`, 128 writers and the bulk insert, every run of `9a7a270` was slower than every run of `22a265a`.
The other five shapes' ranges overlap, but for four of them only through the run in which the host was busiest. `ranked-merge` and a single writer show no clear change.
In the last pair of runs, which each waited only 5 s, every shape lost 8% to 30%, and 128 writers 13%. So the loss is real, but three runs give its size only roughly.

A write took about 30% more processor time beneath `count`, `hot-partner` and `first-page`, though only for `count` are the ranges apart. It puts as many bytes in the log as it did.

On a different machine, `82855a8` had lost 4% to 22% of the reads and 5% with 128 writers. The [allocator has changed](bugs/new-gaps-in-the-heap-pass-memory.md) since,
and may explain the further loss, but these runs do not tell it from the other fixes, or from the difference between machines.

### Other costs

These follow from how the fixes work, and few were measured. Each link has the details, and the journal has some smaller costs besides.

| When | What it costs now | Bugs |
|---|---|---|
| Most voters restart, or the only one | No leader until a replica of every shard runs; then 1.5 to 2.2 s more. Two histories need an operator. With over half of the workers away, changes of the schema are refused for up to an hour | [new](bugs/new-log-forgets-an-excuse.md), [1.7](bugs/1.7-log-behind-the-workers.md), [new](bugs/new-ended-history-won-by-the-clock.md) |
| A voter of three is stopped or forced | A stop takes two more round trips and a sync. One that is forced takes part no sooner than 16 s after its start | [5.18](bugs/5.18-restart-with-one-away.md), [new](bugs/new-farewell-outlives-a-forced-life.md) |
| Elections | A leader that dies just after several is replaced up to 4 s later. A restarted voter of five may take part after 3.2 s, not 1.2 s | [5.5](bugs/5.5-slow-disk-no-election.md) |
| A leader is new | For about 300 ms, writes beyond the first MiB wait. With no worker running, a new cluster is founded after 1.5 s | [new](bugs/new-write-larger-than-the-disks.md), [new](bugs/new-init-shuts-the-workers-out.md) |
| A slow disk or a busy shard | Heavy writes go at the pace of the leader's disk, and may pause for 3 s. A skewed load goes at its shard's pace, and other writes wait with it. A far slower replica is left out of a load, and copies its shards | [5.13](bugs/5.13-hung-leader.md), [5.1](bugs/5.1-hot-shard-takes-its-replicas-down.md), [5.11](bugs/5.11-stalled-disk-hangs-loads.md) |
| A worker returns | Bulk writes run at a half to an eighth of their speed, and any write may wait 3 s. After a long absence it is healthy up to 15 s later. If all the others are silent by then, it changes no schema for up to an hour | [new](bugs/new-outage-with-one-worker-away.md), [5.3](bugs/5.3-returning-worker-never-catches-up.md), [1.10](bugs/1.10-flush-behind-the-log.md) |
| A disk is nearly full | Its last 16 MiB to 1 GiB take no rows, it may rewrite much of its store each minute, and a write must fit uncompressed on most of its replicas. A worker holds the room for its next flush. With under 1 GiB free, a backfill or a copy starts a second later. A voter keeps up to 64 MiB in reserve. A disk under 25 GiB has smaller files even when empty | [new](bugs/new-deletion-frees-nothing.md), [new](bugs/new-second-replica-overflows.md), [new](bugs/new-write-larger-than-the-disks.md), [5.8](bugs/5.8-failed-load-freezes-cluster.md), [5.9](bugs/5.9-full-log-never-cut.md) |
| A store is repaired | Room for a second copy of it, also if it is only stale. A restart begins the copy again. Clients' scans get less of the processor | [new](bugs/new-slow-repair-outlasts-the-simulator.md), [1.8](bugs/1.8-damaged-stores-wiped.md), [5.4](bugs/5.4-repair-starved-by-scans.md) |
| No replica serves a shard of a stale store | After 15 s the worker restarts itself, if the log can help it, and again for as long as the fault lasts. Its clients lose their connections, and a copy begins anew. A silent voter delays that by 10 s | [new](bugs/new-stale-stores-wait-for-a-restart.md), [new](bugs/new-stale-store-restarted-in-vain.md), [new](bugs/new-restart-ended-the-worker.md) |
| The log is out of reach | Views that read the time are one-off queries. After a second, open transactions of roles other than `weir` wait or get `57P03`, unless their bound is raised | [2.18](bugs/2.18-clock-stands-still.md), [3.9](bugs/3.9-access-outlived-revoke.md) |
| A worker is cut off, or its clock jumps | Each read asks the leader for a position, or waits for the next proof | [5.10](bugs/5.10-cut-off-worker-stops-migrations.md), [2.20](bugs/2.20-suspended-worker.md) |
| A worker is cut off or behind | A Parse of a statement that names a relation waits, and may get `57P03` | [new](bugs/new-prepared-by-a-stale-schema.md) |
| The workers are split | Those of the smaller side fail `/ready`, and one that is in doubt probes every other once a second | [new](bugs/new-two-cut-off-workers-stop-migrations.md) |
| The schema changes | Most changes ask every worker, and wait for the open transactions that have used the relation, or 10 s for a silent worker. Its writes are held back for rounds of 250 ms and more | [locks](locks-on-relations.md) |
| Always | The allocator is jemalloc, with one arena and no huge pages. A read takes about 15% more of the processor, and more over a large cache | [new](bugs/new-gaps-in-the-heap-pass-memory.md) |
| A worker is short of memory | A page may be read twice, and an unnamed statement parsed twice. Behind hundreds of clients that read nothing, a large answer can wait 3 s. The caches shrink further | [new](bugs/new-replies-were-not-counted.md), [new](bugs/new-counting-held-up-ordinary-clients.md), [new](bugs/new-gaps-in-the-heap-pass-memory.md) |
| Hundreds of statements run on a small worker | Further ones start in turn. Once the running ones have filled it, each role can start only a few more. The rest wait, and get `57P03` after 30 s. That reserve takes 6 MiB at 128 MiB. A commit waits its turn too, for up to 30 s, but is never refused. With the new allocator too, 300 or 800 clients ran 10 to 30% fewer transactions at 128 MiB | [new](bugs/new-crowd-of-statements-passes-memory.md), [new](bugs/new-crowd-stops-other-roles.md), [new](bugs/new-crowd-of-commits-passes-memory.md), [new](bugs/new-gaps-in-the-heap-pass-memory.md) |
| A `COMMIT` waits for a pending constraint | A write to a row that it read waits for about 200 ms, and the migration then fails | [4.5](bugs/4.5-failed-migration-fails-writers.md) |
| A migration meets a busy table | The table's writers may wait for all of it, backfills included. An open load delays later ones. A change may wait for a holder of precedence. A new `CHECK` always scans | [4.2](bugs/4.2-migration-on-a-busy-table.md), [4.14](bugs/4.14-loads-starve-a-migration.md), [4.13](bugs/4.13-starved-by-the-catalog.md), [2.7](bugs/2.7-check-added-over-a-bad-row.md) |
| Writes contend beneath a stored table | Rivals wait up to 6 s. A long write that keeps losing has the stored tables rebuilt. Some updates conflict that the leader used to redo | [4.3](bugs/4.3-starved-beneath-a-stored-table.md), [4.4](bugs/4.4-moves-starve-a-write.md), [4.11](bugs/4.11-one-window-stops-all.md), [2.4](bugs/2.4-redone-update-corrupts-a-ranking.md), [3.16](bugs/3.16-upkeep-unpacks-whole-rows.md) |
| A slow write by keys loses for 6 s | The writers of those keys wait for its next run | [new](bugs/new-slow-write-asks-too-late.md) |
| A long write reads a busy table that its role may not write | It is run again, and may get `57P03` after eight runs | [3.10](bugs/3.10-reader-holds-back-all-writers.md), [new](bugs/new-precedence-kept-by-losing.md) |
| A write is large | Beyond 4 to 16 MiB over all indexes, a flush and an fsync at each replica. Misses wait while it is applied. The smallest node limits its size: to 19 MiB, at 128 MiB | [3.1](bugs/3.1-write-into-many-indexes.md), [5.2](bugs/5.2-large-write-stops-all-reads.md) |
| A row is large | Beyond about a 400th of `--memory` it is read twice for each use, and its readers take turns. A view that would store one that is over the limit is computed on each miss. At a small voter, a worker that is slow to take a large entry delays others' for up to 6 s | [new](bugs/new-large-row-passes-small-worker.md), [new](bugs/new-stored-row-passes-the-limit.md), [new](bugs/new-large-write-passes-voters-memory.md) |
| A stored window is read | Up to about 350 ms if the read is `strict` or follows its session's write, so about four a second on one connection | [2.17](bugs/2.17-window-ignores-consistency.md) |
| A `LIMIT` leaves the order open | It takes the first rows by key, and reads all the candidates if no index has that order. In a block or a pipeline that goes for a materialized view too | [1.1](bugs/1.1-with-limit-differs-between-writes.md), [new](bugs/new-a-select-kept-other-rows-than-its-subquery.md) |
| A view is not served from a stored table | Too many groups are computed in parts, with a scan for each. Scans of one view take turns. A guarded subquery that can fail is computed by each miss | [4.10](bugs/4.10-view-cannot-be-read.md), [4.9](bugs/4.9-rebuild-starved-by-readers.md), [4.16](bugs/4.16-valid-view-cannot-be-read.md) |
| A regular expression's groups are wanted | The match is walked once or twice for each part, and a group that is repeated very often may pass the limit on work | [new](bugs/new-groups-of-a-match.md) |
| A client pipelines | Replies wait for a Sync, a Flush or up to 16 MiB. A Flush after a write takes two round trips to the leader, and a client that then pauses delays its rivals for up to 2 s | [new](bugs/new-conflicting-batch-called-unavailable.md), [new](bugs/new-described-before-bound.md) |
| A batch closes a statement | The statement keeps its memory until the batch ends | [new](bugs/new-skipped-close-takes-effect.md) |
| A password changes | An HTTP request that overlaps the change gets 401, even if the text is the same | [new](bugs/new-http-password-outlives-its-role.md) |
| A backup is restored | A `CHECK` that calls a function, casts or makes an array is not applied to the rows again. An index with such a condition takes one more pass over its table | [new](bugs/new-restore-has-no-room-for-a-check.md) |
| Sequences | An entry of the log for each `setval`. A round trip to the leader for each statement that draws, unless `CACHE` is above 1 | [2.22](bugs/2.22-setval-reads-stale-rows.md), [6.3](bugs/6.3-clauses-accepted-and-ignored.md) |
| New limits | A row of 4.8 MiB on workers of 128 MiB, or 49.6 at 1 GiB, where it could take up to four times that; a schema of 6 MiB (3 on the smallest workers); 4,096 equalities in a tree of joins; 15 s to log in, not 60; large messages over a slow link while room is short | [new](bugs/new-large-row-passes-small-worker.md), [3.19](bugs/3.19-unbounded-catalog.md), [3.13](bugs/3.13-endless-refresh.md), [3.4](bugs/3.4-strangers-stop-nodes.md), [3.14](bugs/3.14-half-sent-message.md) |
| New refusals | `ADD COLUMN` gets `54000` once a table's added defaults hold about 43,000 elements of arrays. `nullif` of a computed `character[]` of no one length gets `0A000` | [new](bugs/new-added-arrays-block-backups.md), [new](bugs/new-padding-of-an-array-lost.md) |

## The earlier design

**Everything from here on was measured on the earlier design,** at `c13d566` or at the commit that is named, and has not been measured again. That design pushed each
change through dataflow graphs to every key in memory, forwarded reads to a key's home, and kept whole views in partitions. Its words and its costs below do not describe
the present code. It was replaced because misses grew with the data and writes with the audience, which these benchmarks did not show.

With 14 views on four cores, its peak was 2.2 times that of the `baseline` version, and its held rate 4 to 8 times. With 300 views it
held 50,000 reads/s on 16 cores, where PostgreSQL held no rate that was tried, with or without Redis. That is an eighth of the goal for
a core. The goals for misses and for many writes were missed too.

### Method

The load, the held rate and the checks are described in [benchmark.md](../docs/benchmark.md). Figures are from a 32-core virtual machine (AMD EPYC)
that ran only the benchmarks, at commit `c13d566` unless another is named. The site is at scale 5, with 40 reads per write and about 3 rows
an answer. Weir's cores also run its three voters and all three replicas. No answer in any run was wrong or stale.

Figures for 300 views are of the easy mix (`--easy`), which seldom reads a feed, a ranked page or a very long list. The
[hard site](../docs/benchmark.md#the-sites) gives those a fifth of its reads, and [`make bench-shapes`](../docs/benchmark.md#seven-shapes) measures each alone.

```
make bench-site ARGS="--systems weir --trials 3 --rate 40000"   # at the baseline, `make bench` with --rate 10000
make bench-large ARGS="--easy --cores 16 --threads 8 --trials 2 --warm-up 12 --rate 50000"
make bench-large ARGS="--easy --cores 16 --threads 8 --trials 2 --warm-up 5 --keyed-only --systems postgres,cached"
```

The first ran on 8 cores, load included, alternating with the baseline. Beside each of those six runs, one larger benchmark had the other
24, so they shared the disk and the caches. The machine's host has other tenants: *waited* is how long all 32 cores together waited for
it, in a run of 155 to 174 s. Searches this short are coarse, so a held rate is a lower bound.

### The goals

| What | Goal | Latest | Commit | |
|---|---|---|---|---|
| held rate with 300 views, against PostgreSQL | 20 times | 40 times its peak on all views; 10 times its peak on keyed views | `c13d566` | missed, by the fairer measure |
| the same against PostgreSQL behind Redis | 3 times | 19 and 11 times its peaks | `c13d566` | met, against peaks |
| the same for each core | 25,000 reads/s | 3,125 | `c13d566` | missed |
| the same at 4 and 100 reads a write, and with a fast-moving hot set | ahead of both | | | not measured |
| hits on one core against Redis, unpipelined | 0.9 | 0.86; 0.87; 1.24 | `05d9371` | missed in two runs of three |
| the same at depth 32 | 0.7 | 0.60 to 0.66 | `05d9371` | missed |
| hits on 8 cores against one | 6 times | 6.6 to 8.5; for one key, 5.4 to 5.8 | `05d9371` | met, but not for one key |
| p99 of a miss under load | 5 ms | 31 ms, at 50,000 misses/s | `9527d2e` | missed |
| fills for each core | 15,000/s | 3,100 to 3,400, beside other load | `9527d2e` | missed |
| 50,000 writes/s, with the views being read | p99 of 50 ms | 1,745 ms on 16 cores; [185 ms on 28](many-writes.md), earlier | `c13d566` | missed |
| increments of one row through 8 workers | 5,000/s | 22,225 to 24,978 | `05d9371` | met |
| acknowledged to visible everywhere, p99 | 100 ms | 7.6 to 10.8 ms, at 20,000 reads/s | `05d9371` | not measured at the held rate |
| cost of a write, from 30 views to 300 | 1.5 times | 1.8; with the keyed ones alone, 2.0 | recorded in `50752fb` | missed |
| resident size while every key is read; a scan spares the hot set | within `--memory` | asserted by `crates/weir/tests/memory.rs` | | tested, not measured with 300 views |
| a held key of a count view | 150 bytes | [129](cost-of-a-held-key.md), of keys read once | recorded in `eb1639d` | met |
| twice the peak offered: served; normal again | 80%; 5 s | 140%; 1.3 s. Earlier, on 4 cores, 89%; 6.0 s | `9527d2e` | met on 20 cores |
| 10,000 connections against 100 | 80% | 73%; 79%; 96% | `05d9371` | missed in two runs of three |

What faults cost is in [past-audits](past-audits.md#how-long-faults-hold-clients-up).

### Against the baseline

14 views on 4 cores, with three workers of one thread. Every run, in order; the [baseline](baseline.md) is `47da5bb`.

| | Baseline | `c13d566` | Ratio of medians |
|---|---|---|---|
| peak reads/s, keyed views, from cold | 36,855; 44,235; 40,007 | 93,673; 99,619; 80,172 | 2.3 |
| peak reads/s, all views | 37,859; 42,443; 56,084 | 106,469; 91,764; 90,373 | 2.2 |
| held reads/s, all views | 7,072; 7,072; 7,072 | 56,569; 28,285; 56,569 | 8.0 |
| lowest rate lost | 10,000; 10,000; 10,000 | 80,000; 40,000; 80,000 | |
| at the held rate: read p99, ms | 8.0; 3.0; 2.4 | 8.5; 3.3; 6.3 | |
| the same: write p99, ms | 16; 8; 7 | 31; 14; 23 | |
| at the peak of all views: write p99, ms | 60; 43; 29 | 255; 264; 289 | |
| at the cold peak: write p99, ms | 38; 34; 34 | 1,311; 541; 1,024 | |
| waited, s | 69; 11; 2 | 1; 10; 23 | |

The worst run lost 40,000 in its last window only. The baseline once held 10,529, in an earlier run, and against that the gain is 2.7 to
5.4 times. **Writes were much slower on a saturated cluster,** which did carry more than twice as many; the cause was not traced.
Pipelines were 19 deep at the peak (the baseline's 26) and 1.0 to 1.7 at the held rate, where 13% of reads missed (17 to 24%).
A time limit cut off the final comparison in the last two runs of `c13d566`, and in Weir's run below.

### Against the peers

300 views on 16 cores, one run each. Weir had eight workers of two threads. The keys in use probably all fitted in memory.

| Reads/s | Weir | PostgreSQL | PostgreSQL behind Redis |
|---|---|---|---|
| peak, keyed views, from cold | 83,046 | 4,858 | 4,531 |
| peak, all views | 113,820 | 1,248 | 2,686 |
| held | 50,000, on all views, through a crash | none, on keyed views | none, on keyed views |
| lowest rate lost, and its read p99 | 100,000; 21 ms | 972; 117 ms | 907; 112 ms |
| waited, s | 69 | 11 | 1 |

At 50,000, Weir's read p99 was 4.1 ms and its write p99 13 ms, at a depth of 1.0 and with 24% of reads missing. On 20 cores, at about
`fdbc197`, it held 60,000 and lost 84,853.

Neither peer held a rate, so the goals are judged against their peaks. Their median read took about 1.3 ms, and their p99 did not fall
when the rate was halved. That suggests a few costly queries, which a cache of one second does not spare them. Those were not sought out
and tuned, and the peers warmed up for 5 s against Weir's 12, so these ratios may flatter Weir.

With 14 views on 4 cores PostgreSQL is much closer. When the baseline was first measured, it peaked at 36,300 on keyed views and held
14,540 with no crash; on all views it peaked at 316 and 354. It was not measured behind Redis on that site.

### Single costs

`lanternpost rows` ([method](../tools/lanternpost/README.md#single-costs)): `d55d1e9` against `6757dd7` with the changes of `05d9371` and the two commits
before it, three alternating runs each. Several rows ran at once, on separate cores. Unpipelined rates varied by up to half from run to
run, Redis's too.

| | Goal | Before | After |
|---|---|---|---|
| hits on one core against Redis, unpipelined | 0.9 | 0.66; 0.86; 0.87 | 0.86; 0.87; 1.24 |
| the same at depth 32 | 0.7 | 0.43; 0.52; 0.53 | 0.66; 0.60; 0.64 |
| thousand hits/s on one core, at depth 32 | | 524; 597; 584 | 814; 731; 756 |
| 8 cores against one, unpipelined | 6 | 10.0; 8.4; 11.3 | 7.3; 8.5; 6.6 |
| thousand hits/s on 8 cores, unpipelined | | 440; 552; 518 | 492; 485; 454 |
| 8 cores against one, at depth 32 | 6 | 5.9; 6.2; 6.2 | 6.8; 7.6; 7.1 |
| the same for one key | 6 | 2.0; 1.9; 2.1 | 5.4; 5.6; 5.8 |
| 10,000 connections against 100 | 80% | 47%; 63%; 50% | 79%; 96%; 73% |
| thousand hits/s through 100 connections | | 67; 92; 87 | 77; 68; 77 |
| increments/s of one row, 8 workers on 6 cores | 5,000 | 3,126; 3,644; 3,419 | 22,225; 24,978; 23,363 |
| acknowledged to visible, p99 ms, at 20,000 reads/s | 100 | 9.8; 7.2; 7.0 | 10.8; 10.0; 7.6 |

**Many writes.** Offered 50,000 writes/s and as many reads, 16 cores fell behind, with a write p99 of 1,745 ms and a read p99 of 1,262 ms.
In closed loop they did 39,875 writes/s. Earlier waits [were traced](many-writes.md) to full cores and stalled pipelines.

### Storms and overload

One run each on the quiet machine at `9527d2e`: 8 workers of two threads on 20 cores, 14 views, and no answer wrong or stale.
[The journal](shedding-at-the-door.md) has the design, and the figures before it.

`make bench-storm ARGS="--first-step 50000 --warm-up 3"`, on top of 136,418 reads/s, which is 70% of the peak:

| Misses offered a second | Filled | Their p50, p99 (ms) | Refused | Their p99 (ms) | Others' read p99, calm and then | Write p99 |
|---|---|---|---|---|---|---|
| 50,000 | 49,816 | 9, 31 | 0 | | 4.8, 41 | 14, 41 |
| 100,000 | 61,967 | 17, 179 | 37,812 | 161 | 5.2, 68 | 15, 49 |
| 185,900 | 67,725 | 19, 152 | 116,924 | 149 | 3.7, 71 | 14, 54 |

Fills hold at three times their peak. **The other goals are missed:** the other views' p99 is 8 to 19 times normal and that of writes 3 to
4 times, against 2; and what the other load leaves fills 3,100 to 3,400 keys a second for each core, against 15,000.

`make bench-rows ARGS="--rows overload"`: offered twice its peak of 354,269 reads/s, the cluster served 140% of that peak, since deeper
pipelines make larger batches, and was normal 1.3 s after. Nothing was refused. Half of the reads took about 100 ms, and the p99 was
2.9 s, which counts the wait of clients for a free connection.

### What each gain cost

[The journal](raising-the-held-rate.md) has the alternatives and their numbers.

| Change | Cost |
|---|---|
| A key is held on any worker that has its shard and reads it. | Up to three copies, so three workers do not pool their memory. |
| Entries are up to 6 ms apart once the workers are over 40% busy. | A write then waits up to that much longer. |
| Keyed views run just behind the whole views. | Other sessions see a write that much later: 400 ms at most, while a whole view is slow. |
| Whole views are built in turns with the reads. | A build takes longer on a busy worker. |
| Lost copies of whole views are built one at a time on each thread. | The last view in line has a single copy for longer. |
| Whole views may take half of a worker's pool. | Keys have that much less, if they do. |
| Small keys are computed without cells. | The first change to one costs its next reader a miss. A large key is tried in vain first, for up to 96 lookups. |
| Each worker caches rows of any shard. | Nearly a sixteenth of `--memory`, taken from RocksDB; a probe for each index of every changed row; replies carry up to 4 KiB of whole rows. |
| Reads that are not hits pass a door. | A lock each, and a round of the runtime for those beyond their view's ration. |
| Compactions have a lower priority. | A worker with no idle core compacts more slowly. |
| [Changes stay encoded](skipping-changes.md), with filters before tripwires and links. | About 2 bytes a tripwire, and up to 6 MiB for each summary with links. |
| [The leader redoes simple updates.](redoing-at-the-leader.md) | Larger submissions, and up to 8 MiB of rows at the leader. |
| Writes that share a commit are rehearsed. | Each is started twice. |
| [Threads copy hot answers](hits-on-many-cores.md) and keep plans by text. | A hash probe more for a cold key, and up to 1 MiB of the pool for each thread. |
| Connections share tasks. | Perhaps a tenth of the unpipelined rate through few connections; that is within the spread of these runs. |

### Its bottleneck

No one thing. With 300 views in closed loop, at `9527d2e`, one run each:

| Threads for each of 8 workers | Reads/s on 20 cores | Idle | Busy µs a read | Miss ratio |
|---|---|---|---|---|
| 1 | 110,655 | 54% | 83 | 24% |
| 2 | 165,146 | 22% | 94 | 21% |
| 3 | 173,024 | 10% | 104 | 21% |

One thread is the cheapest, but idle cores cost more. So `weir up` divides the cores among the workers alone, which here gives two
threads. With two, the cores' time went as follows, by the function that was running.

| Share | |
|---|---|
| 22% | idle |
| 16% | collections, values, rows and expressions, for whichever caller |
| 15% | RocksDB, of which 6 are compactions |
| 12% | the kernel |
| 9% | allocating and copying |
| 9% | the dataflow of keyed views |
| 7% | the runtime, and messages between nodes |
| 4% | sessions and the wire protocol |
| 6% | the store's and the views' own code, with 1 for whole views; the log has under 1 more |

The protocol and the session, which are most of a hit, are thus a small part. The rest follows from one read in five missing, from
forwards, and from 4,100 writes a second on three replicas; the profile does not tell those apart.

Not yet measured: other options for RocksDB's reads and, but for one rough run, link-time optimization alone.

## Beside 0.2.0

`b762a0f` and `420eb678` ran `scripts/reach site` in turn, three times each, at scale 5. The release held 11,000, 9,000 and 12,728 reads a second, and the other 62,020, 50,061 and 57,290.
That overstates the gain. The release had only two or three trials where the other had four, and its second run often waited for the host's cores.
Against the lowest rates that it lost, which were 22,000, 12,728 and 18,000, the gains are 2.8, 3.9 and 3.2 times.

Earlier, `6992b5bd` was measured at scale 2. The two scales were not run on one commit, so it is not known how much of the difference is the data's.

| | Goal | Weir | Tuned PostgreSQL behind Redis |
|---|--:|--:|--:|
| **The held rate,** reads/s | 100,000 | **70,656; 57,363; 69,587** | 19,675; 15,594; 31,243 |
| How many times the other's | 5 | 3.6; 3.7; 2.2 | |
| The lowest rate that was not held | | 84,025; 68,217; 82,753 | 23,397; 18,545; 37,155 |
| Read p99 at the held rate, ms | 10 | 3.6; 5.5; 3.2 | 4.0; 6.3; 5.6 |
| The peak, reads/s | | 124,900; 143,405; 146,287 | 58,491; 77,967; 78,106 |
| Processor time for a read at the peak, µs | 55 | 67; 60; 57 | 161; 117; 119 |

No answer of 51 million was wrong or stale. In the second run the virtual machine often waited for its host's cores. In the other two, the next rate up was lost in the window of the migration, and not in that of the crash.
