# The first design at scale

**Superseded** by [the runs on separate machines](on-separate-machines.md).

These runs came before partial state, and unless one says otherwise it is of the [earlier design](figures-of-the-first-release.md#the-earlier-design) of views, which forwarded reads and merged whole views up the tree.
Where "the present design" is named below, it is that of stored tables. [a-cluster-of-hundreds](a-cluster-of-hundreds.md) has the decisions that they led to, and [on-separate-machines](on-separate-machines.md) the later runs.

## Three failures on one machine

These are of the present design: 12 workers of one thread and three voters, on seven cores that other work was using too, with 315 views and 50,000 accounts. Throughout, 2,000 reads and 50 writes a second were offered.
The goal is that nothing is wrong, no write fails, and the cluster is normal within 30 s of the cause's end. Latency is only reported. It is noisy: between the failures, the p99 of reads over 10 s was from 5 to 250 ms.

```
RIG="--cores 7 --workers 12 --views 300 --scale 5 --creators 8 --threads 1 --rate 2000 --warm-up 10 --aftermath 35"
lanternpost storm --first-step 5000 $RIG
lanternpost migrations --rows 10000000 --watch-s 240 $RIG
lanternpost faults --faults wipe,destroy --holding-mb 100 $RIG
```

**None of 2.4 million answers was wrong or stale, and none of 55,000 writes was refused.** One was in flight at a worker that was killed, and was sent again. Each run ended with 5,483 answers equal to their recomputation.
Every run is given. They are of `1d40c2a`, but for the two that are marked \*, which are of `f6e24cc` and had 40 s of warming up.

| Failure | p99 of reads; of writes, ms, before and during | Normal again |
|---|---|---|
| A cold view gets 5,000, 10,000 and 20,000 misses a second, which are all answered | 13–31 to 24–38; 36–83 to 67–78 | it never left the noise |
| 40,000, 80,000 and 113,000, of which 34,000 to 44,000 are answered | 7–15 to 194–317; 15–58 to 225–631 | within 10 s |
| An index over 10M rows, in 110 s | began cold: see below. From 30 s on: 33–244; 82–247 | before it ended |
| A stored table of sums over them, in 45 s | 29 to 56; 99 to 135 | it never left the noise |
| Another, by story, in 15 s | 20 to 85; 64 to 187 | the same |
| The hottest view replaced, in 2 s | 6 to 18; 24 to 98 | the same |
| A worker with 302 MB comes back with an empty disk | began cold. During: 127; 197 | **healthy after 39 s** |
| The same with 259 MB\* | 53 to 62; 268 to 125 | **healthy after 31 s** |
| The same with 278 MB\* | 9 to 18; 25 to 54 | healthy after 27 s |
| A worker with 395 MB is lost for good, and given up after 5 s | 6 to 88; 84 to 219 | three replicas after 18 s |

**A worker with an empty disk missed the 30 s in two runs of three.** The others served all along, and a copy of shards then got 8 to 32 MB/s beside clients. [That limit is gone](bugs/new-large-worker-refills-slowly.md), and this run has not been repeated. The time still grows with the worker's size.
The backfill's run was overloaded by its cold caches for its first 30 s, which began before the index did: reads took up to 8 s, 320 were sent again, and two were given up. No writer paused for more than 222 ms during a backfill.

## Measured on separate machines

**The full run has not been made, and no run on 200 workers has met the latency target.** These are first runs, one of each, at a tenth of the data.

Virtual machines whose traffic passes through a tunnel that uses their own cores, and whose processors differ by up to half: 25 of eight
cores with eight workers each (one thread, 3 GiB), three voters of four cores, and nine of eight cores for the load. The commit is `6acce2e`.
Reads were routed by key (`--route front`), on six connections to each worker with 300 views and three with 14. There was no migration or crash.

| Loading 4M accounts and 50M votes | Rows | Views |
|---|---|---|
| 300 views | 209M in 146 s | 192 s |
| 14 views | 66 s | 65 s |

The cluster formed in about a second. Latencies below are the least and the most of the load's parts, over 20 s after 15 to 25 s of warming up.

| Views | Reads/s offered | Answered | Writes/s | Read p50, ms | Read p99, ms | Write p99, ms | A worker's cores; sends/s |
|---|---|---|---|---|---|---|---|
| 14 | 150,000 | all | 3,700 | 5 to 9 | 48 to 62 | 87 to 110 | 0.24; 1,500 |
| 14 | 500,000 | all | 12,500 | 62 to 111 | 844 to 3,736 | 291 to 315 | 0.41; 3,500 |
| 14 | 1,200,000 | 979,000 | 30,000 | over 9,400 | over 10,000 | 533 to 713 | not taken |
| 300 | 100,000 | about 84,000, going by six parts | 2,500 | over 6,000 | over 15,000 | 1,008 to 1,950 | 0.57; 4,200 |

No answer was wrong or stale, of 59 million with 14 views and 3.2 million seen with 300. The final comparison was not made.

**The network is the first limit.** With no database at all, 8,000 round trips a second from each machine had a median of 2 to 5 ms and a p99
of 58 to 226 ms (`probe`, four machines of the 37). Each machine of workers made 12,000 sends a second in the first row, and 28,000 in the
second, while its workers were under half busy. Most misses still ask other shards, and among 200 peers those lookups share no packets.

**With 300 views the cluster collapsed, and was still overloaded 90 s after the load had ended.** Two whole views were then over 100 s behind. Each
worker made over 4,000 requests a second of other shards, and a `DELETE` was told that no replica was answering. The likely cause, from a
profile and counters and not proven: a read of a view that lags by 2 s is computed from its tables, each *worker* allows four of those a second, and
each is a scan of all 1,024 shards. That limit has to be the cluster's, and to depend on the tables' size. Why the two views fell behind is not known.

An earlier run, at `b32463e` with 24 workers on six machines of four cores and 200,000 accounts, did not hold 20,000 reads/s of 300 views either:
the median was 3 s. That led to the [cache of rows](cheap-misses.md) and to a sliding window of reads ahead.

## Measured on one machine

A 32-core virtual machine that was busy with other work. 200 workers of one thread and 256 MiB, in 25 zones, and three voters, all on 12 of its cores.

| | Goal | Measured |
|---|---|---|
| From the first process to `weir init` returning | 60 s | 2 s |
| Processor when idle, with 14 views | 4 cores | 1.9 cores: 0.009 for each worker, 0.05 for the leader |
| Resident size of a worker, mean | | 63 MiB |
| Messages a second when idle: mean worker, busiest worker, leader | | 136, 1,142, 512 |
| Creating 14 views over 115,000 rows | | 35 s |
| `faults run --workers 200 --seconds 60 --rate 1 --ballast 1` | passes | passed once, at `a6d1788`, after the rebuild (seed 1798787779: 12 faults, 823,117 reads). It never had before |

That check has yet to be run on 200 workers with enough cores. Three things stopped it, and [the journal](faults-on-200-workers.md) has the evidence.

- **A refusal before any fault** was for lack of processor time. The run used all of 18 cores when it could get them, and had first been given 12 shared ones.
  With under five, a worker "cannot prove that its data is fresh". In two runs with more, nothing was refused before the first fault.
- **A partition that was never mended** was the driver, which took seven minutes to cut 20,000 links one at a time. It now takes about a second.
- **The final comparison** sent every query to every worker at once, and no longer does. It takes about 1,800 seconds of a core at 100 workers, so expect 7,000 at 200.

**1,000 workers** in ten zones, on the same 12 cores, with their folders in memory. This was one run of a few statements, not a checked load.

| | |
|---|---|
| Formed, with 4,096 shards | 6 s |
| A worker, idle with no views | 0.009 of a core, 34 MiB, about 73 messages a second |
| `CREATE TABLE`; a view with a new index over 200 rows | 4.8 s; 4.3 s |
| A zone of 100 workers is killed: the next write, and the read of it | 1.5 s; 0.1 s, and right |
| Every replica rebuilt, with `weir.give_up_after` at 5 s | 27 s |

Just after forming, the leader had 12,500 messages a second, where the simulator's has under 600. The cores were nearly all taken, and a worker whose
parent is late turns to the voters, which probably explains it. Nothing bounds how many do so.

### Forwarding, and routing by key

48 workers, 14 views, 50,000 accounts, on 12 shared cores. The first row was overloaded, so only its ratios mean anything.

| | reads/s | forwards for each read | remote lookups for each miss |
|---|---|---|---|
| any worker | 60,000 offered, not held | about 0.5 | about 3 |
| [`--route front`](../docs/routing.md) | 24,000 | under 0.01 | 2 |

Routing removes the forwards, and leaves the lookups that a fill makes of other shards. With 300 views those are the larger cost.

## Simulated

`make simulate-sizes`, seed 1. The real nodes run on a simulated network in three zones, where work takes no time: these runs count messages, and say
nothing of speed. The checker's clients do the same at every size, through ten gateways: a light load, with
migrations and whole views. Then a zone loses its power for good, with a third of the workers and a voter. Every answer is checked, and
every replica compared in the end.

Each figure is for one node and one second. The leader is the busiest voter.

| Workers | 10 | 50 | 200 | 1,000 | 1,000 in 25 zones |
|---|---|---|---|---|---|
| **Idle:** leader's messages | 462 | 461 | 466 | 467 | 546 |
| leader's KB | 14 | 57 | 251 | 1,199 | 1,197 |
| mean worker's messages | 333 | 144 | 135 | 136 | 129 |
| mean worker's KB | 26 | 22 | 25 | 28 | 28 |
| busiest worker's messages | 511 | 760 | 1,006 | 2,672 | 2,032 |
| busiest worker's KB | 40 | 139 | 471 | 2,138 | 1,948 |
| **Busy:** leader's messages | 2,637 | 2,384 | 2,476 | 1,350 | 2,662 |
| leader's KB | 87 | 169 | 475 | 1,577 | 1,839 |
| mean worker's messages | 2,259 | 787 | 780 | 365 | 702 |
| mean worker's KB | 268 | 150 | 162 | 90 | 168 |
| busiest worker's messages | 3,396 | 4,073 | 9,058 | 10,811 | 21,836 |
| busiest worker's KB | 417 | 902 | 2,460 | 7,817 | 10,086 |
| mean worker's connections | 23 | 37 | 35 | 29 | 39 |
| Workers lost | 4 | 17 | 67 | 334 | 40 |
| Seconds until 30 more writes were done | 6.0 | 5.9 | 7.1 | 9.1 | 6.2 |
| Seconds until every replica was rebuilt | 7.1 | 10.0 | 24.4 | 20.7 | 7.6 |

The run of 1,000 in three zones takes a quarter of an hour and 34 GB. All formed within 1.3 s. The clients wait 5 s for a gateway that has lost its power, and the cluster 4 s before it gives a worker up. At 1,000 in three
zones the clients made under a third as many writes while they were counted, for a reason that was not traced; the last column is the better guide.

The mean worker's traffic does not grow, nor does the number of the leader's messages. Three things grow in proportion to the cluster: the leader's
bytes, since every worker's report reaches it; the traffic of the workers that then merged whole views, and of gateways that scan; and the voters' idle
connections, one or two from each worker since it started. The tables here are small. The backfill of one over 1 MiB still connects every worker to every other.

## Argued: what breaks first at ten times Lanternpost

That is 20M reads and 500,000 writes a second, on about 2,000 workers. Nothing here has been run.

1. **Packets for misses.** A fill asks several other shards, and among thousands of peers no two lookups share a packet. This is already
   the limit on a network where packets are costly. Cells make the lookups fewer, but a cold feed still asks for each list that it merges.
2. **Every worker receives every change.** Some 100 MB/s would reach each one-core worker, and a relay would send eight times that. Relays
   must then drop what their subtree has no interest in. An interest starts at an acknowledged position, and no reply from before that can be
   rolled forward.
3. **The first page of a view with no key.** A worker that lacks it asks every shard for its first rows. The stream keeps it after that, but each worker that starts, or whose copy runs short, asks them all again.
4. **A large backfill** has every worker pull from every other: four million connections. It would need two hops, by way of one worker in each zone.
5. **The leader** checks every write on one thread, and hears about 1 KB a second from each worker.

**Splitting the log.** Only the last needs that, and Weir rests on there being one order, so the order would stay and the rest be split off.
First the rows: gateways would store their changes in any of several durable lanes, and the one log would order only references to those,
with the keys for the check. Then the check: each of several checkers would own a range of key hashes and see the same order of submissions,
and an entry would commit those that all accept. Positions, and all that is built on them, would not change.
