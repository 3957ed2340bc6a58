# Idle time for background work

The probe, the rests and the niceness below have been replaced by [one budget](one-budget.md). Idle threads and idle turns remain.

**The problem.** At 70% of the peak, the first read of a new ranking took other readers' p99 from 3.4 to 397 ms. A heavy key had a slice of a millisecond in every round of tasks, which is up to half of a thread.
Its scans, like a backfill's pages and sorts, ran on further threads at the clients' priority. Half a core on top of 70% is an overload, and its queue is the tail.

All figures here are single runs on a machine whose load average was 50 to 130, where a read cost five times what it does on a quiet one. They show a direction at most.

## Options

| | |
|---|---|
| Rest after each piece, by watching clients' delays | What backfills have. It reacts in 400 ms, and a ranking is over in a second. It stays, since it also sees the disk and a container's quota |
| A lower `nice`, as compactions have | The scheduler lets such a thread end its slice, and it cannot be undone without privileges. Argued |
| All of it on `SCHED_IDLE` threads | A portion reads cells and segments, and would be stopped while it holds their locks. On a busy machine such a thread gets 0.3% of a core, so the stream could wait a second for it. Argued |
| All of it in tasks, between clients' work | A scan or a sort cannot pause so often, and a read would wait for a slice at each hop. It also leaves spare cores unused. Argued |
| **Each kind where it is safe** | Chosen (`net/src/idle.rs`) |

## The design

**`Host::when_idle`** is for pieces that only read the engine or sort: pages of backfills, copies and checks, the scans of heavy keys, sorting, and the packing of parcels.
They run on `SCHED_IDLE` threads. Nobody without privileges can raise such a thread again, so the floor cannot rest on that. Instead a *probe* spins for 10 ms on one, twice a second while there is work. Idle threads get work only while the last probe took at most 80 ms.
A probe that is stuck lapses by itself, so only the pieces that were under way when the machine filled up are slow.

Otherwise ordinary threads do the work. They rest so as to take what the node's own tasks leave, and at least an eighth of each thread. So a node that is idle on a busy machine does not rest, and a saturated one still finishes.

**`Host::idle_turn`** is for the slices of heavy keys, which take the locks of reads. One begins when a yield comes back within 25 µs, so that no other task was ready, or after 8 ms.
It first let one slice through for the whole worker, and held back the keys that readers were waiting for. [Both were faults](preparing-heavy-keys.md).

The store's reserved threads for backfills are gone, and so is their smaller budget for a page. A mirror's pages and a damaged store's are not background work: they are read as a miss is.

**Which locks an idle thread still takes.** None of Weir's that guard cells, segments, the history or the writer. It does take the allocator's, those of the engine's caches of files, and its queue's, each for moments. If a serving thread then waits, that frees a core for the holder.

## Figures

The hard site at scale 5, four workers on four cores, 9,000 reads a second. Rankings over a join of all votes were read for the first time one after another, for 9 s.

| | Before | With idle time |
|---|--:|--:|
| Read p50; p99; p99.9, ms | 3.8; 63; 124 | 1.9; 31; 65 |
| Read p99 in the 4 s before, by second | 16 to 37 | 20 to 48 |
| Write p99, ms | 124 | 74 |
| A ranking took, s | 0.8 to 1.4 | 0.9 to 1.7 |

In an earlier pair, with two short rankings, the worst second was 47 ms before and 69 with idle time. So one pair of two showed a gain, and **the goal of twice the calm p99 has not been shown on a quiet machine.**

**The price** is paid by those who wait for a heavy key on a saturated worker. In a cold start of 500,000 accounts that overloaded its four cores, 28 reads stalled a connection for 10 s, where 7 had.

For a user who is not root, the pieces of an index on a million rows took 437 ms on idle threads and 19 ms on ordinary ones. The index took 1.3 s, and 1.2 in release 0.3.

## What went wrong

In those runs only a fifth of the scans' time was on idle threads. The heavy key's slices took all the idle time in their tasks, so every probe failed, and the scans went back to ordinary threads.
Now, where the last probe had to wait for a core, a turn first sleeps a millisecond if an idle thread has work. In one more run, which also had indexes in memory, half of the scans' time was on idle threads. Read p99 by second was 3 to 7 ms before the rankings, and 7 to 36 during them, with a median of 10.

## What a migration costs besides

Twelve `CREATE MATERIALIZED VIEW` in a row, with no backfill, took read p99 to between 300 and 1,400 ms, with or without idle time. That is the likely cause of the stalls in other applications' migrations.
A profile of four, less a calm one, gives about 60 ms of each worker for each new catalog. Binding the site's statements again is 28 of that, and planning those over the two tables is half of the 28. Routes of upqueries are 5, and recording the catalog 3. The rest is spread thin.
One catalog costs a p99 of 20 to 27 ms for a second. It is not background work, since each read needs its own plan, so only making it cheaper will help. That has not been done.

**Why write p99 passes 50 ms in a migration at 500,000 accounts has not been found.** On four cores of this machine the site was overloaded before the migration began, with either build.
The store's position often stood still for 70 to 350 ms. A delivery holds the writer through the syncs of a flush and an ingestion, which is the first thing to measure.

Compactions keep their `nice` of 8. They take RocksDB's mutex, and must not starve.

## A worker that stores holds up its convoys

On 40 workers, for minutes at the end of the backfills, every worker scanned 1,700 rows a second. Each convoy waited for the one replica of a long key, which pulled nothing while it stored what it had gathered.
A backfill now gathers its next pages during a delivery (`store/src/inflow/mod.rs`). They go on from that delivery's cursors, are delivered after it, and are lost if it fails. The rule that had all workers store at once is gone. The gain has not been measured: it is at most twice, since that worker's own sorting and storing remain.
With under 1 GiB of room it still waits, since the next pages would take [the room that the delivery needs](bugs/an-index-too-large-for-the-disk-may-never-fail.md).

## Memory in an overload

Release 0.2 reached 19.8 GB of 11 in a lasting overload. We offered 16 workers of 256 MiB, of release 0.3, thirty times what they answered for 200 s, with 512 readers, a migration and a crash. None passed 138 MiB in the 150 s that we looked at.
But they answered only 1,200 reads a second, so whatever grows with each request would not have shown. By reading, each queue on the paths of a forwarded read, a recall and a private flow has a bound or a lease. **The cause has not been found,** and only a run at full size can show whether it is gone.
