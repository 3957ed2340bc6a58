# Where the time goes at full size

## Before segments, owners and links

**The questions,** which one machine cannot answer, since it has neither the disk for 3 billion rows nor dear packets:

1. In each phase of the main job, how far is Weir from what the machines could do, and are they then computing, sending, on disk or waiting?
2. Which machines are last, and why?
3. What grows in a lasting overload?

The last full run was of release 0.2, and recorded none of this.

It had 40 workers of 5 cores, 4 threads and `--memory 11GiB`, three voters of 2 cores, and four machines of 8 cores for the load, with 9,600 connections at most four deep.
They were virtual machines whose traffic passes through a tunnel that uses their own cores. Their hosts took 5% of their time on average, and up to 43% of one's.
This is one run of `71981ead`, built with no link-time optimization or profile, and it took 158 core-hours. `scripts/cluster/phases` made the table from samples every 5 s. None of the 45 million answers in the three trials that we merged was wrong or stale.

| Phase | Took | The limit | Half; 90%; all workers done | Computing; kernel; network; disk; host; idle, % | Why the last were last |
|---|--:|--:|--:|---|---|
| Loading 3.0 billion rows | 303 s | 45 s | 201; 202; 302 s | 50; 9; 6; 1; 4; 30 | **More work.** One replica took in 2.15 times the usual bytes, and was 91% busy |
| Backfills for 315 views | 629 s | 110 s | 553; 553; 554 s | 39; 5; 7; 0; 5; 43 | **Waiting for others.** A convoy goes at the pace of its slowest. For minutes all scanned 1,700 rows a second, while three with 5 GB more than the rest stored what they had gathered |
| First reads of all views | 99 s, and 9 views still failed | 2 s | 84; 92; 98 s | 21; 4; 5; 0; 5; 65 | **Waiting** for heavy keys. One worker scanned 2.9 times the usual rows |
| A backfill of the votes, beside 120,000 reads a second | 380 s | 8 s | 217; 219; 224 s, for its scan | 39; 8; 19; 0; 6; 28 | A worker was destroyed during it. It began on a standing queue, which took two minutes to clear |
| Rebuilding a destroyed worker | at most 275 s | 65 s | | 31; 5; 12; 0; 5; 46 | It is given up only after 60 s |

| Reads a second, offered | Answered | The limit | Read p50; p99, ms | A worker's µs for a read | Computing; kernel; network; disk; host; idle, % |
|--:|--:|--:|--:|--:|---|
| 120,000 | all but 16 | 4,000,000 | 25; 569 | 660 | 31; 9; 21; 0; 7; 32 |
| 200,000 | all but 56 | | 27; 309 | 520 | 42; 11; 19; 0; 5; 23 |
| 280,000 | 212,000 | | 3,000 to 9,000; over 10,000 | 600 | 55; 10; 16; 0; 6; 13 |

"Network" is all that the machine did outside Weir's process, which is nearly all the tunnel. The bare round trip beside the load was 3.6 ms at the median machine, with a p99 of 78. At the worst it was 124 and 2,540.

**How the limits were counted.** They are arguments, for 200 cores.

- An index entry takes about 1 µs to encode, sort and write, and has three replicas. The rows are 3.0 billion entries, the views' indexes 7.2 billion, and the votes' new one 0.5.
- The first reads scanned 3.7 billion rows, at 0.1 µs each from memory.
- A rebuild is the 60 s of waiting, and 13 GB shared by 39 machines.
- A read is 50 µs: 13 if it is cold and 5 if not, a fortieth of a write's 600, clients' packets of eight reads, and a fifth of a packet between workers. A packet costs these machines 30 µs at each end.

**What a read waits for.** At 200,000 a second, 54% of reads missed and 79% were forwarded. A read made ten lookups in 2.4 requests, and 1.6 sends between workers.
So nearly every read waits for two or three other machines, and the slowest few set everyone's p99. At 280,000 the slowest worker answered 3,100 reads a second, and the fastest 6,800.

A saturated worker's profile was 38% the store and upqueries, and 25% keepers, against 6% at 120,000. That is mostly flows that carry a recalled key to its asker's position, so the overload feeds itself.
Sessions, following, messages, answers and fills took 4 to 6% each. No worker passed 6 GB in these short overloads, so the third question has no answer yet.

**So the machines are busy, and each must do less:** lookups in memory, fewer requests, and fewer packets. Loading and backfills have a tail instead, of one long key.

## With segments, far keys, owners and links

**The questions,** which one machine cannot answer, since there everything fits in memory and a packet is cheap:

1. With 3 billion rows, does the rule for residency find the mirrors and homes that the design counted on, and how soon?
2. What does a read cost then, and what is the next limit?
3. How long does creating 315 views take, now that it waits for their heavy keys?

**The answer is that it is no faster at this size, and its start is worse.** This is one run of `e885b022`, built as before, on the same sizes of machines but with `--memory 15GiB`. It took 164 core-hours.
The hosts took about 10% of the workers' time, and up to 54% of one's, which is twice what they took before. So the two runs do not make a fair pair. No answer that was checked was wrong or stale.

| Phase | Took | Before | The limit | Computing; kernel; network; disk; host; idle, % | What it waited for |
|---|--:|--:|--:|---|---|
| Loading the rows | 431 s | 303 s | 45 s | 37; 6; 4; 1; 5; 48 | The client that we watched had sent all by 285 s |
| Backfills for 315 views | about 830 s | 629 s | 110 s | 26; 5; 6; 0; 9; 53 | The last twelfth of the entries came at a third of the rate |
| `CREATE` prepares heavy keys | cancelled after 100 s, with none ready | | 2 s | 20; 2; 2; 0; 4; 71 | It counts the lists of one index at a time, each at the pace of its slowest shard, and computes no key until it has counted all |
| From the first reads until 120,000 a second were answered in time | 10 minutes | about 99 s | | 32; 6; 11; 0; 9; 42 | 13,000 heavy keys were computed while their readers stalled their connections. Median reads took 10, 5.8 and 3.8 s in three trials |

We did not get the times at which half, 90% and all of the workers had finished: `phases --work` fails if a worker has no sample in the phase. The next table is from after those ten minutes. Latencies are the least and the most of four clients.

| Reads a second, offered | Answered | Read p50; p99, ms | A worker's µs for a read | Before | Private flows' cost, per second and worker | Computing; kernel; network; disk; host; idle, % |
|--:|--:|--:|--:|--:|--:|---|
| 120,000 | all but 892 | 21 to 158; 173 to 1,253 | 760 | 660 | 3,000 | 38; 8; 16; 0; 13; 25 |
| 200,000 | all but 2,897, on a standing queue | 434 to 4,145; 2,015 to 7,307 | 680 | 520 | 108,000 | 52; 8; 14; 0; 9; 17 |
| 320,000 | 137,000 | over 10,000 | 1,130 | | 160,000 | 52; 8; 13; 0; 10; 16 |

**Residency works, and is not enough.** Within five minutes of load a worker had 1.7 GB of its own shards in memory and 5.5 GB of mirrors. At 120,000 a second, a read made 12 lookups in memory and 1.1 requests of other stores, where it had made 2.4.
But 73% of reads were still forwarded, 56% missed, and each computed 0.36 keys of views. No worker passed 13.6 GB, even in the overload.

**The next limits,** from the profiles of two workers at 200,000 a second:

1. **Carrying a key to its asker's position.** Private flows rose 35-fold between 120,000 and 200,000. Once workers lag, their positions differ, and each fetch replays changes for one asker. That makes them lag more. `Flow::advance` was 26% of one worker. Bounding each fetch at 1,024 rows did not bound their sum, so the first run's finding still stands.
2. **Operators that are left behind,** 40 to 100 times a second at each worker. Their lookups rose eightfold with the lag. Following was 12 to 19%, and owners 7 to 29%.
3. **Upqueries,** at 26 to 45%, of which a quarter is the kernel.
4. **Whole-site totals** such as `site_emoji` and `site_devices` still stalled connections dozens of times a second.

**Our wrong guess** was that lookups were the limit at this size, as they are on one machine. There workers hardly lag behind each other, so the first two limits cannot show. A test of them on one machine must delay some workers' streams.

## On one machine, with 16 workers

Three runs of `eb437466` at 500,000 accounts, in turn with 0.3, agree with the cluster. Four workers doubled their peak, with 119,000 to 132,000 reads a second against 48,000 to 62,000. Sixteen lost a sixth, with 67,000 to 76,000 against 74,000 to 88,000. Misses rose there from 47% to 58%.
Single runs on a busy machine had hinted at it. With 16 workers, reading in place was no faster than segments alone, and segments were still being loaded after a minute.
Three guesses were untested: that segments take room from answers, that a read which is not forwarded is cached by many workers, and that scans for groups hold up the loading. [Slow loading](warming-segments.md) turned out to be most of it.

## Twelve workers, each with its share of the data

**The questions,** which need dear packets, real disks, and workers that lag behind each other:

1. How much of a read's 700 µs is the price of one read to a packet? Both full runs had thousands of connections, four deep, and the load may have fewer, sixteen deep.
2. Do the next changes to residency, fills, positions and heavy keys gain here what they gain on one machine? The old build and the new take turns on one loading.

It had 12M accounts on twelve workers of 5 cores and `--memory 13GiB`, and took 70 core-hours. The load had 800 to 1,600 connections, with `--depth 16 --together 8`. Each row is one run, and the builds had no link-time optimization.
Loading took 248 s and the backfills 490, with the machines 31% and 45% idle. Three workers were packing the long NULL key whenever we looked, and the other nine waited for them. No answer was wrong or stale.

| Build | It adds | Offered | Answered | Read p50; p99, ms | A worker's µs for a read | Private flows' cost, per second and worker |
|---|---|--:|--:|--:|--:|--:|
| `604fc398`, 3 and 9 minutes after the load | | 30,000 | 4,000; 24,000 | over 10,000 | | |
| The same, after 14 minutes | | 70,000 | 70,000 | 38; 177 | 560 | 600 |
| The same | | 130,000 | 100,000 | over 10,000 | 460 | 300,000 |
| `4e8c279b` | Mirrors from homes' memory; small totals in one lookup | 70,000 | 70,000 | 26; 126 | 390 | 150 |
| The same | | 130,000 | 130,000 | 57; 306 | 290 | 800 |
| `d77cd3a3` | No replay for a read | 190,000 | 156,000 | over 10,000 | 240 | 9,000 to 180,000 |
| The same, with 5 threads and not 4 | | 190,000 | 90,000 | over 10,000 | | |
| `60cab9a3` | Keys in place; compressed segments | 190,000 | 145,000 | over 10,000 | 290 | 500,000 |
| The same | | 150,000 | 150,000 | 33; 194 | 250 | 20 |

The last two columns are of two workers. The bare round trip beside 70,000 reads a second was 3 to 7 ms, with a p99 of 14 to 33.

- **Packing reads did not help by itself.** At the same rate for a worker, the old build still took 560 µs. Most of that did not grow with the rate: it was loading segments and computing first keys.
- **For the first nine minutes, only heavy keys mattered.** The front page and three rankings were missing, the machines were 30% idle, and their readers stalled every connection. Those keys were getting idle time, like any other.
- **After a restart of all nodes,** the newer builds served 70,000 and 100,000 a second again in about 70 s.
- **The overload still fed itself,** by a second way. An operator that is left behind looks heavy keys up at its old position. That takes private flows, and 25,000 lookups a second were older than the segments' history, so they went to files.
- **A thread for each core was worse,** though a compaction may have had a part in that. The tunnel needs a core.
- Reads of all other kinds also cost about three times what they do on one machine. A session took 25 µs for a read, and a sixth of each cause was the kernel's interrupts.

## The third full run

**The questions,** which twelve workers leave open, since their heavy keys and mirrors are a third as large, and they have a third of the peers:

1. Does `CREATE` now have the heavy keys ready, and how long does that take?
2. Which rate do 200 cores serve, and what fails first above it?
3. What do clients see of a backfill, a storm, a destroyed worker, a killed leader, and a restart of all nodes?

It had the machines of the second run, with `--memory 16GiB` and four of 7 cores for the load. Its builds had no link-time optimization or profile. We changed them twice, by restarting all nodes: `4f8cad58` loaded the data, then came `92b2d732`, and then `02ba45a6` with [the rule for full memory](segments.md#when-memory-is-full).
Each figure is one run. Reads went eight to a packet and at most 16 deep, on 3,600 to 6,400 connections. An answer had 6.5 rows, and about 58% of reads missed. No answer that was checked was wrong or stale.

| Phase | Took | Second run | The limit | Half; 90%; all workers done | Computing; kernel; network; disk; host; idle, % | Why the last were last |
|---|--:|--:|--:|--:|---|---|
| Loading the rows | 277 s | 431 s | 45 s | 229; 234; 274 s | 51; 8; 5; 1; 4; 31 | **More work:** the last moved 1.9 times the usual bytes |
| Backfills for 315 views | about 675 s | about 830 s | 110 s | 591; 592; 593 s, for the scans | 27; 5; 7; 0; 6; 54 | **Waiting for others.** The replicas of the long NULL key are the likely ones, as on twelve workers |
| `CREATE` prepares about 21,000 heavy keys | about 135 s | none in 100 s | 2 s | | 23; 5; 6; 0; 5; 61 | **Waiting.** We did not find for what |
| `lanternpost warm` | 102 s, and 8 views still failed | | | | | Learned orders, and keys that fan out late |
| From then until 200,000 a second were answered in time | 50 s | 10 minutes, for 120,000 | | | | Loading segments |

| Build | Offered | Answered | Read p50; p99, ms | Write p99, ms | A worker's µs for a read | Computing; kernel; network; disk; host; idle, % |
|---|--:|--:|--:|--:|--:|---|
| `4f8cad58` | 200,000 | all but about 20 in 10 s | 24; 120 | 140 | 380 | |
| `92b2d732` | 300,000 | all but about 20 in 10 s | 26; 125 | 140 | 270 | 37; 9; 19; 0; 7; 29 |
| The same, with no pipelining, on 16,000 connections | 300,000 | all but 35 in 25 s | 23 to 467; 158 to 1,425 | 290 to 7,300 | 290 | One worker's host took two thirds of its time |
| `92b2d732` | 500,000 | all but 152 in 30 s | 58; 450 | 490 | 200 | 49; 8; 18; 0; 4; 22 |
| `92b2d732` | 700,000 | 700,000, on a standing queue of 7 s | | 3,000 to 9,000 | 135 | 53; 8; 15; 0; 6; 18 |
| The last | 750,000 | 628,000, and all in the last 5 s | over 10,000 | 1,300 to 8,700 | 190 | |

The bare round trip beside 500,000 was 3 ms, with a p99 of 11 to 18. The µs are of two workers, and the limit is still 50.

**So the peak is about 700,000, where it was 200,000, and an overload no longer feeds itself.** Private flows stayed under 500 rows a second at every rate, where they had reached 160,000.
Part of that gain is the load's: it sent a quarter of the packets. The row with no pipelining bounds that part from above only roughly, since we did not look for that load's peak.

**What limits it now,** from two workers at the peak of the last build:

| | Share | |
|---|--:|---|
| Upqueries, and reads of stores | 24% | A read still makes 0.4 remote requests and 0.3 lookups in files. 11 GB of segments do not hold all that is read |
| Following | 15% | That is 25 µs of **each** worker for a write, or 1,000 in all. At 50,000 writes a second it alone would take 50 cores |
| Fills, and resident rows | 20% | Flat |
| Sessions, sockets and answers | 21% | Flat, and about three times what they take on one machine |
| Messages and the runtime | 8% | The tunnel takes a further sixth of each machine |
| Loading segments | under 1% | It was 14 to 26% before the rule for full memory. That raised no peak that we could see |

- **The slowest machines set the peak.** At 700,000 most workers were 15 to 25% idle, while the hosts of five took 20 to 37% of theirs. A client's queue is shared by its connections, so those workers' clients hold up the rest. Forwarded reads leave a slow worker, but its own clients do not.
- **Latency is ten times the bare round trip's, even at 200,000 with a third of the cores idle.** A pipeline's eight reads wait for the slowest, links wait for fuller packets, and a miss makes up to three trips. We did not split it.
- **After a restart of all nodes,** 300,000 a second were answered from 40 s after the stop, and in time from 85 s. After the second restart, 80% of 500,000 took 145 s. Each worker then restored about 290 heavy keys and computed 650 again. We do not know why; a view was replaced in its first seconds.

### The events

**The first attempt failed.** At 490,000 reads a second, all four machines of the load ran out of their 28 GB after 280 s. Until then one worker's counters show the full rate, through the first two minutes of the backfill.
The likely cause is `suggested_follow_backs` of the most followed account, which has no limit and about 33M rows. The last build could at last deliver that, and each connection kept the buffer that it had taken. The load now lets go of those, which has not been tried at this size.

That lost the load's record of 280 s of its writes. We played the events again on the same data all the same, from its older record, and without that view. Read p99 through them was 1,100 ms, and 45 requests failed. So that run cannot show that answers were right:

- Its checks called 4.7M of 181M answers wrong and 1.0M stale, from the first milliseconds on. The twelve that we saw had more votes than the load knew of, as they should have.
- Afterwards we compared about 1,000 stories' counts with their rows, through four workers, with four of the stories that it had named among them. All were equal.
- Some of its writes repeated earlier ones, and so changed nothing.

The backfill took 418 s, having lost a worker on the way, so the cold view was never opened. All but one of the lost worker's shards were copied within 140 s, and the last was not done after 295 s. It may be that of the long NULL key.
Read p99 was unchanged by the backfill and by the loss itself, and rose threefold while shards were copied and afterwards. `weir status` then said that reads of `profile_hits` kept failing. Later entries diagnose [the copy](copying-a-large-shard.md), [those reads](a-minimum-that-many-share.md) and [the second restart](restoring-heavy-keys.md).

The run took 245 core-hours, of which 75 went to loading.

## The full run of release 0.4

**The questions,** which the third run left open:

1. Are all answers right through the backfill, the storm, the destroyed worker and the killed leader? No run at this size has had valid checks through those.
2. What does the build that users get serve, with link-time optimization and a new profile? How much of that goes to the one view whose answers have millions of rows?
3. Is the largest shard now rebuilt in time, and do heavy keys survive a restart of all nodes?

It had the machines of the third run, and took 291 core-hours. These were release builds, each with a new profile. `3de747d5` loaded the data, with the product of the third run. Then all nodes restarted on `357442f2`, and for the last two trials on `3de747d5` again.
Each figure is one trial. The load checked 1.1 billion answers, and none was wrong or stale. No view was compared with its query at the end, since that takes too long at this size.

| Phase | Took | The limit | Half; 90%; all workers done | Computing; kernel; network; disk; host; idle, % | Why the last were last |
|---|--:|--:|--:|---|---|
| Loading the rows | 296 s | 45 s | 245; 256; 294 s | 47; 8; 5; 1; 4; 35 | **More work:** the last two moved 1.4 and 1.8 times the usual bytes |
| Backfills for 315 views | about 680 s | 110 s | 595; 641; 644 s, for the scans | 29; 5; 7; 0; 3; 56 | **Waiting for others.** Late in it the mean worker used one or two cores, and the busiest four |
| `CREATE` prepares heavy keys | about 110 s | 2 s | | 32; 6; 7; 0; 4; 50 | **Waiting.** Nearly all keys were computed in 30 s, after a minute of searching for them |
| `lanternpost warm` | 101 s, and 11 views still failed | | | | Keys that fan out late |
| A restart of all nodes, at 600,000 | 125 s to 80% | 20 s | 147; 158; 159 s, for 11 GB of segments each | 49; 13; 16; 0; 4; 17 | **Busy.** Rankings stalled their connections, and each worker computed 320 to 630 heavy keys beside the 500 to 1,400 that it restored |
| A backfill of the votes, at 560,000 | 670 s | 8 s | 286; 306; 310 s, for its scan | 47; 9; 18; 0; 4; 22 | **More work,** we think: the hottest story's votes are in one shard. Progress stood at 99% for five minutes, and a worker was destroyed meanwhile |
| Copies of that worker's 19 shards | one not done in 360 s | 5 s | 73; 123; over 259 s | 57; 11; 15; 0; 8; 9 | **More work:** one shard has the long NULL key |

The limits are counted as for the first run. A restart's is 11 GB at about 150 MB a second for each of four threads.

| Build | Offered | Answered | Read p50; p99, ms | Failed | Remark |
|---|--:|--:|--:|--:|---|
| `3de747d5` | 300,000 | 225,000 | 17; 79 to 193 | 61 | One part of the load started too late. It ran alone afterwards, to bring its hot set level |
| The same | 600,000 | 600,000 | 61; 627 | 370 | Workers were still packing an index that reads had taught them |
| `357442f2` | 600,000 | 600,000 | 46; 193 | 305 | 170 µs a read. Machines: 43; 9; 19; 0; 5; 25 |
| The same | 750,000 | 691,000 | 96; over 10,000 | 1.2M | Three parts were served whole, with a p99 of 360 to 1,150 ms. The fourth got 128,000; its own machine lost 31% to its host a minute later |
| The same | 900,000 | **807,000** | 905; over 10,000 | 1.9M | Three parts were again served whole. Writes queued for 8 s on 1,200 connections, so later trials had 3,600 |
| The same | 900,000 | | 7,000; 9,700 | 3,108 | The queue grew. Two workers lost half their time to their hosts |
| The same, without `suggested_follow_backs` | 950,000 | | 7,700; 10,000 | 29,122 | The queue grew |
| The same, with it, on 14,400 connections | 950,000 | 835,000, by the workers' counters | 3,200; 6,100 | 4,210 | The queue grew. 150 µs a read. Machines: 57; 8; 15; 0; 5; 15 |
| `3de747d5`, 37 workers, no pipelining | 400,000 | 371,000 | 3,300; over 10,000 | 573,053 | 16,000 connections |

The bare round trip beside 560,000 was 3 ms at the median, with a p99 of 15 to 21 on most machines and 48 on the worst.

**The peak rose from 700,000 to a little over 800,000, which is about what a guided build is worth.** We did not measure the last changes to reads apart from it. Leaving out the view with huge answers gained nothing that we could see.

### The events, with valid checks

| Build and rate | Seconds | What happened | Read p50; p99, ms | Write p99, ms | Failed |
|---|---|---|--:|--:|--:|
| `357442f2`, 560,000 | 0 to 40 | nothing | 46; 272 | 243 | 561 |
| | 40 to 479 | the backfill. A queue began at 420 s | 83; 4,915 | 395 | 11,657 |
| | 479 to 710 | a worker with the long NULL key is destroyed, and its shards copied | 3,900; over 10,000 | 21,100 | 2.1M |
| | 710 to 741 | the storm, whose own p99 was 541 ms | 9,100; over 10,000 | 18,000 | 480,000 |
| | 749 to 759 | the leader is killed | 4,700; 7,300 | 17,600 | 1,736 |
| The same, 490,000, 39 workers | 0 to 89 | the last large copy, and a storm with a p99 of 573 ms | 3,300 to 6,000; 4,300 to 7,400 | 400 to 1,800 | 7,300 |
| | 99 to 149 | another worker is gone | 105; 3,162 | 1,819 | 1,376 |
| | 159 to 279 | its shards are copied | 6,700; over 10,000 | 14,400 | 880,000 |
| `3de747d5`, 490,000, 38 workers | 0 to 39 | nothing | 36; 210 | 272 | 488 |
| | 49 to 99 | another worker is gone | 28; 168 | 334 | 534 |
| | 109 to 260 | its shards are copied | 42; 369 | 991 | 1,760 |

So [the eager copies](copying-a-large-shard.md#at-full-size) overloaded the cluster, and were undone. The release has the rest of `357442f2`, and has not itself run at this size.
The other parts of the load open the cold view as soon as they see it, while the first waits for `CREATE` to return. So the storm had its full 100,000 a second only for 14 s, and for 7 s the second time.
We do not know why the end of the backfill made a queue, nor why write p99 reached 20 s before the copies began. Reads of `profile_hits` no longer kept failing, but those of `open_polls` did.

### What stands in the way

Two workers, on a build with frame pointers, at 490,000 reads a second:

| | Share of each |
|---|--:|
| Upqueries, and reads of stores | 22%; 28% |
| Fills, and resident rows | 19%; 23% |
| Sessions, sockets and answers | 18%; 15% |
| Messages and the runtime | 21%; 9% |
| Following, and patching segments | 11%; 15% |

The peak is a fifth of the limit of 4,000,000, and no cause is over 28%. To reach 2,000,000, every row must fall to 40% of what it is. Tuning gave [a few percent](patching-segments.md) [at a time](venturing-a-fill.md), so these need a new design:

- **Half of all reads are forwarded,** and a read makes 0.4 requests of other stores. The same code takes about 30 µs a read on four workers that each have all the hot rows. Fewer, larger workers are the first thing to try; these machines' disks were too small for that.
- **One key's rows are in one shard.** That is the long tail of the loading, the backfill and the rebuild.
- **Following grows with the workers.** At 50,000 writes a second it would take a quarter of the cores.
