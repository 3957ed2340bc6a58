# A tail of the log on each worker

**Superseded** by [copies of the log](copies-of-the-log.md). `0aaccf10` has this design.

**Problem.** Each worker flushes at a time of its own, and with over three none has every shard. So a crash under writes left no position with every shard, and if the voters had also lost their disks,
[the cluster needed a backup](bugs/new-uneven-workers-strand-shards.md), though every store was intact.

**Options.** Only the last was built; the others were argued.

- *Flush all stores at the same positions.* RocksDB also flushes by itself, a crash falls between two workers' flushes, and a worker that stops early is behind anyway.
- *Write each entry into the store, in the batch that applies it.* That is exact. But it doubles large batches, fills the store with tombstones, and changes what the leader must count of each disk.
- *Keep what is needed to undo entries.* That costs as much, and gives up acknowledged writes.
- *Write the stream's window to a file after each flush.* Workers with no log already fetch from each other's windows, so a restarted worker only has to answer from that file.

The file is rewritten whole, which needs no segments or repair. Its bounds of 8 MiB and five minutes keep that under 1 MB/s, and cover the 15 s between flushes at up to half a megabyte of entries a second.
It stops at a change of a shard's replicas or a staged write, since a worker that applied one could give up the last copy of a shard.

We first thought that catching up could do no harm, and had workers share their tails with no word from a voter. But a store cannot go back, and a tail that reaches only some of the old workers splits the one group that had every shard.
So a voter now asks for it, and only when there is no such group. Where there is one, the later writes are still given up by force, though the tails might have saved them.

**Measured** on that first version, with six workers under four writers, all nodes killed at once and the voter's disk emptied, three times. Twice the cluster was healthy after 15 s. Once the furthest worker was ahead of its tail, and it took `weir force-recovery`.
Each time all workers gave the same whole transactions.
