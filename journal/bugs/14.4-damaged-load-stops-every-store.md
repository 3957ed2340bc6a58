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

**What no program could do.** A chunk's keys are known only from the chunk, and are in no order. So a scan of that shard cannot be answered, nor a read that finds no row. After a staged `UPDATE` or `DELETE` no row of the shard is known to be current.

**Those rows were destroyed,** though nearly all were intact, and so were the edit's other chunks. A replica drops them as it applies an edit that it has missed, since a copy from a peer only adds rows. It cannot know then whether any peer has them.
A split did the same to what a `COPY` had left, if it came before the shard was served again.

| Option | Why not |
|---|---|
| Leave the rows in place, marked as doubtful | Each copy and backfill would have to delete them first, and would lose them if its source then died. One reader that missed the mark would serve an old row |
| Move them to another prefix | Every worker that was away for an edit would write the table again while the stream waits, and rewrites, moves and splits would have to carry it |
| Ask the peers before applying the edit | It holds up the stream, which has hung before (below) |
| A command that accepts the old rows as current | Indexes and replicas would disagree, since each has lost other chunks |
| **A checkpoint of the engine,** just before the entry | Chosen. It is a flush and a hard link for each file, and nothing that serves reads can see it |

The checkpoint is `store/checkpoint-POSITION` (`store/src/writer/checkpoints.rs`). If it cannot be made the store goes stale, which leaves it untouched. It is removed once every shard has a sound replica that has saved that position and lacks no row. That is after the peers' next flush, or after the table has been truncated or dropped.
`weir salvage` prints a table's rows from a stopped worker's store or checkpoint, as they were before the edit or with the chunks that survive. It also gets out the rows of a `COPY`, which only their keys could reach.
The rows that surviving chunks changed are not served. The table has to be loaded again in any case, and the engine deletes a range only after it has added a parcel.

It keeps the files that compactions replace meanwhile, at most the size of the store. On a file system without hard links it is a whole copy, for which the stream waits.

**The loss of another index's chunk** was treated as the loss of rows, since the counts were for a whole shard. From format 4 the entry also counts the primary key's chunks (`Absorption::table_chunks`). A replica that has all those keeps its rows, and backfills the other indexes.

**Tests.** `a_load_that_is_damaged_on_every_replica_is_pieced_together` and its three neighbours in `crates/weir/tests/disks.rs`, and `disks/lost_chunks.rs`. `a_split_destroys_no_row_of_a_table_whose_load_no_replica_has` in `crates/store/src/writer/tests.rs`.

**The first fix could hang,** as the simulator found. A store that waits holds its worker's stream back. If the voters began a new epoch meanwhile, no peer answered it again.
After 10 s with no answer it now goes stale, which keeps its records and lets the stream go on.
