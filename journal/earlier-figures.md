# Figures on the way to release 0.2

Runs that [the manual](../docs/performance.md) has since replaced with later ones.

## The shapes

These are [the seven shapes](../docs/benchmark.md#seven-shapes), in three runs of `scripts/reach shapes --write-seconds 0` at `b9178191` on a quiet machine, in turn with release 0.1. No answer was wrong or stale.

| Shape | Peak, thousands of reads/s | Release 0.1 | Times PostgreSQL's | Goal | Slowest cold read, ms | Creating its views, s |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 228; 177; 165 | 131; 126; 112 | 2.2; 2.1; 1.9 | 3: **missed** | 243 | 1.9 |
| `hot-partner` | 248; 219; 227 | 118; 113; 97 | 2.6; 2.3; 2.8 | 3: **missed** | 168 | 1.8 |
| `first-page` | 213; 202; 156 | 103; 94; 82 | 3.6; 3.8; 3.9 | 3 | 64 | 0.7 |
| `ranked` | 260; 272; 245 | 160; 161; 148 | 3.5; 3.8; 4.0 | 3 | 1,281 | 3.0 |
| `charts` | 335; 290; 244 | 186; 154; 158 | 4.4; 3.5; 3.4 | 3 | 1,376 | 2.3 |
| `merge` | 124; 114; 104 | 39; 33; 36 | 17; 17; 18 | 10 | 171 | 0.4 |
| `ranked-merge` | 123; 111; 113 | 50; 46; 45 | 3.4; 3.3; 4.4 | 10: **missed** | 1,203 | 1.7 |

The last two columns are the worst of the three. A cold read of over 250 ms is a heavy key's first, which 0.1 computed in up to 16 s as it created the view. Write p99 at the peak was 21 to 45 ms, where 0.1 had 14 to 36.

## The site

These are three runs of `scripts/reach site --trials 4` at `f44ea638`, on a machine that ran nothing else. That is the default scale, of 50,000 accounts.

| | Goal | Weir | Tuned PostgreSQL behind Redis |
|---|--:|--:|--:|
| **The held rate,** reads/s | 100,000 | **66,894; 114,863; 120,704** | 22,278; 17,353; 17,476 |
| How many times the other's | 5 | 3.0; 6.6; 6.9 | |
| The lowest rate that was not held | | 79,552; 136,596; 170,702 | 26,494; 20,635; 20,783 |
| Read p99 at the held rate, ms | 10 | 2.6; 3.9; 5.4 | 7.8; 5.4; 7.8 |
| The peak, reads/s | | 167,234; 203,050; 150,878 | 55,694; 51,587; 43,689 |
| Processor time for a read at the peak, µs | 55 | 56; 49; 54 | 175; 193; 217 |

No answer was wrong or stale. The first run **missed** both goals: it lost 79,552 and 94,603 reads a second in the ten seconds before the crash, with p99s of 20 to 80 ms.

## Contention, in two busy runs

| Workload | Goal | `SERIALIZABLE` | `READ COMMITTED` | PostgreSQL | |
|---|---|--:|--:|--:|---|
| `hot-row`: all lock one row, and then update it | 500 | 242; 370 | 255; 362 | 701; 537 | **missed** |
| `ordered-ids`: insert with an identity | 80% of the next | 4,023; 8,043 | 5,037; 8,127 | 4,607; 32,821 | **missed:** 58 to 82% |
| `cached-ids`: the same with `CACHE 1000` | | 5,635; 10,371 | 6,172; 14,064 | 24,272; 23,987 | |

One quiet run then had 395 and 434 for `hot-row`.

## Migrations over 100M rows

At `bc8aa5f5`, on 20 quiet cores, an idle `COPY` took 22.5 s, an index 17.1 and a whole view 21.3. The trials under load measured nothing: the tool had taken its peak before the `COPY`,
and 70% of that, 704,105 reads a second of the small site, was an overload before each change began. It now settles first, but has been run again only with 10M rows.

## Run 5, at full size

9,600 connections carried reads, at most two deep. This is one run of 720 s, of `821891dd`.

**One machine of the load was lost after about 535 s,** so the rate then fell from 60,000 to 50,000. The clients' figures, and the plot, are those of the other five.

| | Goal | Measured |
|---|---|---|
| Loading the rows, and creating the views | 30 minutes | 250 s and 548 s |
| Warming | | 67 s of first reads. Four minutes later, the load's first 30 s still stalled on cold rankings |
| Reads and writes a second | 2,000,000 and 50,000 | **60,000 and 1,500.** In trials of 50 s, 80,000 had a read p99 of 237 ms, and 120,000 was an overload |
| Read p99 | 28 ms: twice the bare round trip's 9, plus 10 | **51 ms.** The median was 8 ms, and write p99 96 ms |
| Reads with no answer in 10 s | none | **164 of 36 million** |
| Wrong or stale answers; failed writes | none | none of 40 million; none |
| A backfill of the 500M votes | write p99 at most doubles | 89 s. Read and write p99 rose 1.5 times |
| A cold view gets 100,000 reads a second, for 30 s | no vote doubled or dropped, and others' p99 at most doubles | None was. Others' p99 rose **2.2 times,** and 0.03% of the cold reads were not answered |
| A worker is destroyed, with its folder | rebuilt in 300 s | 18 of its 19 shards after 160 s, and the last after 282 s. Read p99 rose 1.4 times |
| Then the leader is killed | | Write p99 was 553 ms in the next 10 s |
| The final comparison | all equal | 480 answers were. At 10 others, the read or its query was too slow |

![Rates and latencies through the run](run-5.svg)

| Mean, and most | The process's cores | The machine's | Resident, GB | Data after loading, GB | Packets a second, in and out |
|---|--:|--:|--:|--:|--:|
| A worker | 1.5; 2.1 | 2.6; 3.4 | 8.1; 8.9 | 12; 18 | 24,600; 28,400 |
| A voter | 0.11; 0.21 | 0.3; 0.5 | 0.2; 0.4 | | 1,400; 3,600 |

### What limited it

1. **Cold misses.** Half of the reads hit. A read made 8 lookups in 1.8 requests of other workers, and five sends in all. That took 1 ms of a worker's time, and the machine spent 0.65 ms besides, much of it on the tunnel.
2. **Keys that are fetched while writes go on.** A key that comes late must be moved over the writes in between, which takes lookups and makes others late. In the overload one worker made 60 times the usual number of those.
3. **Following.** Every worker follows every write, in that overload for 100 µs. At 50,000 writes a second that would be all of its time.
4. **Cold heavy keys.** The largest keys of 44 views took over 10 s at first, and `suggested_follow_backs` always did. Nothing of this is on disk, so a restart of the whole cluster repeats it.
5. **One large shard.** Three workers had 5 to 6 GB more than the others. The rows of one key are never divided, and 40% of the comments have NULL for their parent.

Not measured: 200 workers of one thread.
