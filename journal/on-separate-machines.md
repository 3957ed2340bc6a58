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
