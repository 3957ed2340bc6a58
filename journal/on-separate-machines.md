# The hard site on separate machines

Partial state had run only on one machine, with at most 16 workers and 50,000 accounts. The goal is 40M accounts and 500M votes on 200 cores of workers.
This file has every run on separate machines, each with the question that it was for.

## Run 1: six workers, with the full size's data for each

**The questions,** which one machine cannot answer, since it has neither the disk nor a network:

1. Do 800,000 accounts fit on a worker of 4 cores, 16 GiB and a disk of 32 GiB? Do they load and get their views in 30 minutes?
2. Does the rate for each core hold over a real network, and with more data than memory?
3. Which views have misses that grow with the site?

All runs here are on virtual machines whose traffic passes through a tunnel that uses their own cores, and whose processors differ by up to a factor of two. Each is a single run, of a build without link-time optimization.
This one had one voter, one machine for the load, and the server of `869c87a6`. It took 12 core-hours.

**The data fits, and loads.** 4.8M accounts are 360M rows, which took 157 s. The 315 views took 434 s more, and a worker then had 14 to 16 GB.

- We created the views in one transaction. On one machine that had backfilled 85 rows for each account where eight views at a time took 240, since each table is read once and no index is widened later.
- That filled the disk. About 35 scans ran at once, and each allowed itself an eighth of the free room for its sorted runs. Two workers lost what they had gathered, and did it again alone. All scans now share one allowance.
- Compaction took half a core to a core of each worker for the rest of the run.

**The rate for each core did not hold, and the network was not the cause.** A core serves 8,000 reads a second at 20,000 accounts, and here it served 350. No answer was wrong or stale.

| Views read | Reads/s offered; answered | Writes/s | Read p50; p99, ms | Where the time went |
|---|--:|--:|--:|---|
| all | 10,000; 8,545 | 250 | over 10,000 | upqueries, 50 to 68%: 80 lookups a read |
| without the 36 slowest | 40,000; 20,844 | 1,000 | over 10,000 | upqueries 35%, following 20%, compaction 20% |
| the same | 12,000; 11,981 | 300 | 10; 173 | upqueries and compaction |
| the same | 3,000; 1,517 | 6,000 | over 10,000 | following 49%, half of it to bridge holes |

The bare round trip was 2 ms, with a p99 of 18, at 5,000 packets a second from each machine.

1. *Following* cost every worker 300 to 400 µs for each write of the whole cluster. That alone limits any cluster to about 2,500 writes a second.
2. *Rankings have tens of thousands of keys* with hundreds of rows or more, where the small site has dozens. `lanternpost warm` found 42 views with a first read of over 10 s, and 8 on its second round.
3. *A large ranking never got its shared pass.* A sample was considered only when the count of cold keys was a power of two, and not while another sample ran. Readers that wait bring no new keys, so the count stood still.
   Now a key that is long in computing renews its claim, and takes the result of a pass that begins after it.

A wrong guess: we first blamed the lock in `Keeper::pause` for slow heavy keys. It orders only their pauses, and not their work.

## Run 2: the full size

**The questions,** which six workers cannot answer, since each of those has half of all shards and only five peers:

1. Do 40M accounts load and get their views in 30 minutes, when every backfill goes from 50 workers to 50?
2. What grows with the cluster: the passes, the stream, the leader, the packets for a read?
3. Can the log take 50,000 writes a second?

It had 50 workers of 4 cores, three voters, and six machines for the load. The server was `7df10913` with the first run's repairs: it had homes, and no hints.

**The rows, 3.0 billion, took 307 s,** but for one `COPY`. The load sent the hot story's 10M votes as one message, of over 100 MB, and the worker closed the connection. It now sends short ones, and a load that has failed can be started again.

**The views did not come, at first.** Within 20 s the backfills' convoys fell apart. Each worker scanned 3.6M rows a second while the backfills advanced by 1.2M, so each row was scanned 150 times.

| Attempt | Rows a second in `weir_migrations`, of 7.2 billion |
|---|--:|
| As it was | 26M at first, and then 3M |
| A convoy waits for any worker that says that it will pull (`dc51fc7c`), and is not forgotten while its pages are awaited | **none: a deadlock** |
| And all workers group an entry's backfills alike | 40M at first, and all in 675 s. Each row was scanned once |

Our first guess was that slow workers were left behind, and that their scans then slowed others. That can happen, but the deadlock showed the real cause. An entry's backfills begin one by one, and the task that groups them by table
could look between two of them. A worker with other groups is in other convoys. Before, those had left each other after seven seconds; now they waited for ever. The last change was not measured without the one before it.

Half of the 675 s went to the last quarter of the rows. Once only the largest tables are left, all wait whenever one worker stores what it has gathered, and three workers did so ever more often as their disks filled.
Those had 21 GB where the others had 15. They are presumably the replicas of one shard with a very long key, but we did not find out which. Once reads had taught Weir further indexes, two of those disks were full.

**Heavy keys take minutes.** A first round of `lanternpost warm` found 90 views with a read of over 10 s, and a second round 63 with one of over 15 s. Then 5,000 reads a second were offered, for two minutes. At first 3% were not answered in 10 s,
and in the end, six minutes after the first read, 0.3%. Most of those were of `topic_liveliest`, `topic_top` and `tag_top`. No answer that we looked at was wrong or stale: one part's 117,807.

Two things spoiled the rest. Two of the load's parts began too late for the trial of writes, so it reached only 31,000 a second. And two workers were gone: one machine was taken away, and we restarted another with a binary of the next format.

## Run 3: the full run

**The questions:** what rate does the full site hold with hints, homes and the mended convoys, and what do a backfill, a cold view, a lost worker and a lost leader do to it?
Hints changed the log's format, so this needs a new loading. That began on further machines while run 2 was still answering its second and third questions.

The shape was that of run 2. The rows took 247 s, with two `COPY`s for each worker where run 2 had three, and the views 639 s.
Three workers again had over 6 GB more than the rest. So that their disks would not fill, we moved 6.4 GB of each one's files to its second volume, behind symbolic links, and restarted it.

| In order | Reads/s offered; answered | Writes/s | Read p50; p99, ms | Write p99, ms | Not answered in 10 s |
|---|--:|--:|--:|--:|--:|
| Writes alone, 20 s | 1 | 49,940 | | 153 | none |
| Cold, 240 s | 5,000; 4,695 | 124 | 23; over 10,000 | 475 | 6% |
| Still cold, given up after 16 s | 25,000; 22,844 | 618 | 201; over 10,000 | | 5% at first |
| After three more rounds of `warm`, 50 s | 25,000; 24,897 | 625 | 19; 216 | 268 | 0.3% |
| 50 s, with a growing queue | 50,000; 49,890 | 1,256 | 3,457; 8,651 | 1,344 | 0.2% |
| With the backfill, 640 s | 25,000; 25,006 | 624 | 11; 106 | 230 | 0.02% |

No answer in these was wrong or stale.

- **Warming went badly.** We began all views' heavy keys at once, so their passes shared the workers, and `front_page` took seven minutes. A worker made only 38,000 lookups a second on 1.3 cores. The most read views should have gone first.
  A pass also looks up each story's count, where both indexes are in one order and could be merged.
- **We did not pipeline,** since a read that waits for a heavy key would hold up all behind it. That costs two of the 30 packets that a worker handles for a read.
- **At 50,000 the followers' lookups came back.** Hints that were late went from 3 to 17 a second at each worker, operators were evicted more than twice as often, and followers' lookups went from 560 to 6,800 a second.
- **The backfill was slower than we had planned for:** 560,000 rows a second beside the load, and the last 170M rows in under 30 s without it. So we called off the loss of a worker that was due during it, ended that run, and played the other events in a second one.
  Two attempts at that began too late, and one dropped the new index. The cold view therefore read the votes' older index.
- In that second run of 345 s, read p99 was 63 ms at first, 111 beside the cold view, 119 during the rebuild and 135 after the leader's death. 3,094 of 3M cold reads failed; those are never sent again, and we did not find out why.
  The lost worker was given up after 60 s, and its first shard was whole 80 s later. The leader was killed before the rebuild had ended.
- Read p99 was 124 ms in the minute before the backfill, and the bare round trip's was 17 ms on the median machine, and 36 on the worst. The probe ran beside the load, at 50 messages a second.

The three runs took about 460 core-hours.

**What we would do next,** in order: keep a medium key at its keeper, so that 50 workers do not each compute it by a hundred lookups; merge a pass's indexes and share it between rankings; split one long key over workers; and write heavy keys to disk.
The model that predicted 69% hits assumed warm caches. At this rate those would take hours to fill: after twenty minutes a worker had under 1 GB of answers and cells, beside 5.6 GB of rows from the disk.

### Its figures

50 workers of 4 cores and `--memory 10GiB`, three voters of 4 cores, and six machines of 8 cores for the load. They were virtual machines whose traffic passes through a tunnel that uses their own cores, and whose processors differ by up to a factor of two.
15,000 connections carried reads, with no pipelining. These are single runs, of `f5a785ec` with `2c08217d`, `dc51fc7c` and `5a7f892e`, built without link-time optimization.

| | Goal | Measured |
|---|---|---|
| Loading the rows, and creating the views | 30 minutes | 247 s and 639 s |
| From the first read until the large rankings answer | | **7 minutes** |
| Reads and writes a second | 2,000,000 and 50,000 | **25,000 and 625,** for 640 s. Twice that queued for seconds |
| Read p99 | 44 ms: twice the bare round trip's 17, plus 10 | **106 ms.** The median was 11 ms, and write p99 230 ms |
| Reads with no answer in 10 s | none | **0.02%,** nearly all of 27 views whose largest keys take minutes |
| Wrong or stale answers | none | none of 28 million |
| Writes with almost no reads | 50,000 a second | 49,940 for 20 s, with a p99 of 153 ms. The leader used 0.65 cores |
| A backfill of the 500M votes | no write fails, and their p99 at most doubles | none failed, and p99 did not rise. It had done 65% when the load ended, after 580 s |
| A cold view gets 100,000 reads a second, for 30 s | no vote doubled or dropped, and others' p99 at most doubles | none was, and others' p99 rose 1.7 times. 0.1% of the cold reads were not answered |
| A worker's machine is destroyed | rebuilt in 300 s | No write failed, and read p99 rose 1.9 times. 10 of its 15 shards were rebuilt after 253 s, as the load ended, and all by 340 s |
| Then the leader is killed | | Writes paused for 0.6 s, and none failed |
| The final comparison | all equal | 2,746 answers were. At 57 others, the read or its query was too slow or too large |

![Rates and latencies through the backfill](run-3-backfill.svg)

The last three events were in a second run on the same data:

![Rates and latencies through the cold view and the two faults](run-3-faults.svg)

| Mean, and most | The process's cores | The machine's | Resident, GB | Disk, GB | Packets a second, in and out |
|---|--:|--:|--:|--:|--:|
| A worker | 1.3; 2.2 | 2.1; 3.1 | 9.7; 10.0 | 18; 27 | 15,200; 20,400 |
| A voter | 0.14; 0.20 | 0.3; 0.5 | 0.2; 0.3 | under 0.1 | 1,200; 2,900 |

## Run 4: twelve workers, after upqueries went to their data

**The questions,** which one machine cannot answer, since it lacks the disk for 9.6M accounts and has no dear packets:

1. With the full size's data for each worker, and only a quarter of the shards at hand, do heavy keys now warm in about a minute, and which views still take seconds?
2. Where does a read's time go now? How much disk does a worker need, and would the full data fit 25 machines?

It had twelve workers of 4 cores, one voter and two machines for the load, with the server of `00d14e98`. It took 24 core-hours.

The rows took 172 s and the views 265 s. With narrower indexes a worker had 11.1 to 12.4 GB. So 25 machines would each need 23 GB of their 24, and the full run cannot use that shape.
`lanternpost warm` took two minutes, and 16 views had a read of over 10 s. The cluster was nearly idle for most of that, since those keys were still computed by one task each.

| In order | Reads/s offered | Connections × depth | Read p50; p99, ms | A worker's cores | Its sends a second |
|---|--:|--:|--:|--:|--:|
| Cold, 50 s | 10,000 | 5,000 × 1 | 2,245; over 10,000 | 1.7 | 6,700 |
| Again, 30 s | 10,000 | 5,000 × 1 | 9; 188 | 1.6 | 3,000 |
| 60 s | 24,000 | 1,000 × 8 | 12; 692, or 105 to 180 before one stall | 1.8 | 2,800 |
| 60 s, with a standing queue | 42,000 | 480 × 32 | 5,702; 8,290 | 1.8 to 2.6 | 735 |

Latencies are of one of the load's two parts, in which no answer was wrong or stale. The last two columns are of the few workers that we looked at.

- **At 42,000 the cluster waited, with cores to spare.** A busy worker's links had slowed to a send each 15 ms. Two hints in five then came late, followers made 13 times as many lookups, and following took 440 µs a write.
- Upqueries and keepers were still half of the time, at about 16 lookups in the store for each fill.
- Only a tenth of a worker's memory was in huge pages.

## Run 5: the full run again

**The questions:** run 4 served four times as much for each worker as run 3. Does that hold with 40M accounts, where a worker has a thirteenth of the shards? Can clients now pipeline, and do all three events fit in one run?

[Its figures](earlier-figures.md#run-5-at-full-size) are apart. Smaller files let us use 40 machines of 5 cores in place of 50 of 4. The build followed a profile. It took 169 core-hours.

| In order, from one part of the load | Connections × depth | Read p50; p99, ms | Write p99, ms | Not answered in 10 s |
|---|--:|--:|--:|--:|
| 15,000 reads/s, cold, 50 s | 9,600 × 2 | 7; 100, and 34 to 39 in the last 20 s | 77 | 0.3% |
| 40,000, 50 s | the same | 10; 63 | 91 | none |
| 80,000, 50 s | the same | 24; 237 | 426 | 0.004% |
| 120,000, of which 108,000 were answered | 8,400 × 8 | 8,585; over 10,000 | 1,458 | 10% |
| 60,000 with all events, 720 s (five parts) | 9,600 × 2 | 8; 51 | 96 | 0.0005% |

- **The rate for each core did not quite hold.** Twelve workers had answered 875 reads a second for a core with a standing queue, and forty answered 540. Against run 3, lookups for a read fell from 27 to 8, and requests from 5 to 1.8.
- **Pipelining is not what is missing.** The load may have two reads on a connection, and seldom needed the second.
- **The overload feeds itself, in a new place.** In one worker's profile, keepers and following were 39% of the time, much of it in private flows that carry a recalled key to its asker's position. Followers' lookups were 9,900 a second there, against a mean of 165 at 60,000.
  Giving up on such a copy once its bridge needs any lookup is the first thing that we would try.
- **The backfill took 89 s** where run 3's had not ended after 580. All but a thousandth of it was done after 41 s.
- The rebuild's last shard took two minutes longer than the others. We did not find out whether it was the large one.
- In the overload, that worker had only 0.4 GB in huge pages, and 0.6 GB of answers and cells. So memory is not what limits hits: there had been only about 14 million reads of 40M accounts.
- One machine of the load was taken away during the run, with its record. Its writes are checked only from below by the others.

## Run 6: twelve workers, old against new

**The questions,** which one machine cannot answer. Its workers share cores, so a read there costs 2 ms of cold processor caches, and it has neither the disk nor dear packets:

1. Do fewer requests and hedges, and later answers from a busy home, raise the rate that holds? Does an overload still feed itself?
2. What is largest in a saturated worker's profile afterwards?

Its shape was that of run 4, and it took 42 core-hours. No build followed a profile. Each began with a restart of all nodes and about a minute of `lanternpost warm`.
Trials were 25 s long, on 3,000 connections of depth 2. Latencies are of one of the load's two parts, and counts are of eleven workers.

| Build, and trials in order | Reads/s offered | Read p50; p99, ms | Worker's µs for a read | Lookups; requests for a read | Forwards hedged |
|---|--:|--:|--:|--:|--:|
| `bc8aa5f5`, with mended backfills | 10,000 | 2,064; over 10,000 | 2,270 | 33; 2.4 | 5.1% |
| | 24,000 | 3,129; 4,358 | 1,380 | 17; 2.3 | 1.6% |
| | 36,000 | 9,699; over 10,000 | 1,230 | 16; 2.2 | 1.8% |
| and `4cbc8831`, `6238d4af`: [the three changes](the-cost-of-a-cold-miss.md) | 10,000 | 24; 9,765 | 2,530 | 43; 2.4 | 3.3% |
| | 24,000 | 132; 1,122 | 1,200 | 16; 2.0 | 0.2% |
| | 36,000 | 5,145; 6,717 | 1,070 | 12; 2.0 | 0.2% |
| | 36,000 | 45; 643 | 830 | 8; 1.6 | 0.2% |
| and all up to `c38bf133`: direct reads of files, tolls and crews | 10,000 | 12; over 10,000 | 2,140 | 45; 2.5 | 3.1% |
| | 16,000 | 11; 93 | 1,040 | 15; 1.8 | 0.1% |
| | 36,000 | 19; 137 | 670 | 10; 1.7 | 0.2% |
| | 48,000 | 25; 182 | 550 | 6; 1.5 | 0.1% |
| | 60,000, twice | 28; 297 and 22; 143 | 450 | 6; 1.3 | 0.1% |
| | 85,000, with a growing queue | 2,490; 3,490 | 440 | 8; 1.2 | 0.1% |
| | 60,000, three times | 17; 124, 19; 123 and 16; 102 | 420 | 6; 1.1 | |

None of 23 million answers was wrong or stale. **Each row is warmer than the one above it,** and the first build also had to learn its reads, so the table flatters each later build.

- **The overload no longer feeds itself.** At 85,000 the workers answered about 71,000, and a read cost no more than at 60,000.
- **The slowest machines set the limit.** In that trial one worker answered 5,000 reads a second and another 8,100. Clients' connections do not move.
- **Four rankings by topic and tag** stalled for the whole first trial of each build. `warm` reads too few of their keys.
- **The profile is flat.** At 48,000, reading the store was 24% of a worker's time, the rest of upqueries 17%, sessions and their sockets 15%, messages 10%, fills 9%, keepers 8% and following 5%.
- We suspected that threads which keep to one core wait behind the tunnel's. The second and the fourth trial at 60,000 had them free to move, and fit the trend of the others.

## Runs 7 and 8: the full run a third time, and 200 workers of one thread

**The questions:** run 6 served three times as much for each core as run 4, and no longer collapsed. Does that hold with 40M accounts, through all three events?
And what do the same 200 cores serve of the same data as 200 workers of one thread? One machine has neither the disk nor the cores for that.

They ran side by side, and took 626 core-hours.

### Run 7: 40 workers

Short trials had a read p99 of about 50 ms at 30,000 reads a second, 80 at 160,000, 125 at 240,000 and 660 at 340,000. Of 450,000, about 377,000 were answered.
We chose 240,000 for the events, and that was a mistake. The backfill left no slack, and took 745 s with a read p99 of 4 s. After the worker's loss the queue stood at 10 s, 34 million requests failed, and the cold view never opened.
Half of the workers passed `--memory`, and one died at about 19 GB; we did not find what grew. None of 129 million answers was wrong or stale.
[The second run](#the-figures-of-release-02), at 120,000, went through all events. Some minutes after it, the shards of one more worker were copied, and we did not see why.

### Run 8: 200 workers of one thread

The backfills ran at 10M rows a second until each worker had seen about 500M rows, and then at under 1M, with each row scanned for every worker. Waiting for workers that are down changed nothing.
That point is about where each source goes on to its second shard, so we now suspect how a convoy forms there. With 1M accounts the same cluster had its views in 35 s.

## The figures of release 0.2

40 workers of 5 cores and `--memory 11GiB`, three voters of 2 cores, and six machines of 8 cores for the load. They were virtual machines whose traffic passes through a tunnel that uses their own cores, and whose processors differ by up to a factor of two.
9,600 connections carried reads, at most four deep. This is one run of 600 s, of `5ffc0ef2`. Only 38 workers were left for it, after a run at twice the rate that **failed.**

| | Goal | Measured |
|---|---|---|
| Loading the rows, and creating the views | 30 minutes | 290 s and 612 s |
| Reads and writes a second | 2,000,000 and 50,000 | **120,000 and 3,000.** With no events, 240,000 had a p99 of about 125 ms for 25 s, and 340,000 one of 660 |
| Read p99 | 46 ms: twice the bare round trip's 18, plus 10 | **125 ms.** The median was 14 ms, and write p99 229 ms |
| Requests with no answer in 10 s | none | **7,787 of 77 million** |
| Wrong or stale answers | none | none |
| A backfill of the 500M votes | write p99 at most doubles | 156 s. Write p99 rose 1.1 times |
| A cold view gets 100,000 reads a second, for 30 s | others' p99 at most doubles | It rose **2.5 times** |
| A worker is destroyed, with its folder | rebuilt in 300 s | 172 s. Read p99 doubled for 10 s |
| Then the leader is killed | | Write p99 was 762 ms in the next 10 s |
| The final comparison, made only after the failed run | all equal | 295 answers were. At 68 others, the read or its query was too slow |

![Rates and latencies through the run](run-of-0.2.svg)

| Mean, and most | The process's cores | The machine's | Resident, GB | Packets a second, in |
|---|--:|--:|--:|--:|
| A worker | 2.1; 3.4 | 3.0; 4.3 | 11.0; **13.0** | 19,600; 24,600 |
| A voter | 0.09; 0.17 | 0.3; 0.5 | 0.3; 0.5 | 900; 2,200 |
