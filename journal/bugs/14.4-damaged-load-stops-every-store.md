# A load that was damaged on every replica stopped every store

**Status:** fixed

**Found by** an independent test of the disks. One bit flipped in other staged rows on each worker, and all three crashed before applying the acknowledged `COPY`. No table could be read again.

**Cause.** A store that met damage while it applied a load called itself stale, and waited for a peer that was past the load. None could get there.

**Fix.** A store that has to pack a load from its staged records first reads them through. If some are damaged it stays before that entry, and is rewritten like any damaged store, with the missing records from peers (`store/src/repair/staged.rs`).
A peer that has passed the load forgets the records after 30 s. So once a sound peer has saved the affected shards, the store goes on and copies only those.
To fetch the records and write them over the damaged ones would not do, since a scan would still read the bad block beneath.

**Cost.** A replica that has restarted since it inspected a load, or never did, reads the records twice. The rewrite needs room for a second store.

**A record that is readable nowhere** still kept its replicas before the load, with every table. The entry deletes the staged records, and a replica that is only down or slow may need them.

| Option | Why not |
|---|---|
| A command by which an operator gives the load up | Every table is down until somebody runs it, and afterwards the table is short of rows for good, with indexes that disagree |
| A mark in the shard that fails the reads which meet it | Scans, segments, backfills, copies and checks would each have to look for it |
| **Owe the table's indexes in that shard,** as before a backfill | Chosen. All of those already refuse an index that is owed |

So the rewrite leaves a chunk out once every replica has said that it cannot give it (`store/src/repair/lost.rs`). The shard is then short, like one that [missed the load](new-missed-load-strands-every-table.md), and serves again once no peer has a copy to give.
A read by the primary key that finds its row is answered. Replicas need not agree on what they have kept, since one that lacks the row declines and the next is asked.

**What no program could do.** A chunk's keys are known only from the chunk. So a scan of that shard cannot be answered, nor a read that finds no row. After a staged `UPDATE` or `DELETE` no row of the shard is known to be current, and they are dropped.
The counts of chunks are for a whole shard, so the loss of a secondary index's chunk is treated as the loss of rows, though the primary index has them. Counts for each index would let a backfill mend that case, and need a new field in the log.

**Tests.** `a_load_that_is_damaged_on_every_replica_is_pieced_together` and its three neighbours in `crates/weir/tests/disks.rs`.

**The first fix could hang,** as the simulator found. A store that waits holds its worker's stream back. If the voters began a new epoch meanwhile, no peer answered it again.
After 10 s with no answer it now goes stale, which keeps its records and lets the stream go on.
