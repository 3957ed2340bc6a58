# A load that was damaged on every replica stopped every store

**Status:** fixed, unless no replica can read some row. `tests/known-bugs/unreadable_staged_row_stops_all.py` shows that

**Found by** an independent test of the disks. One bit flipped in other staged rows on each worker, and all three crashed before applying the acknowledged `COPY`. No table could be read again.

**Cause.** A store that met damage while it applied a load called itself stale, and waited for a peer that was past the load. None could get there.

**Fix.** A store that has to pack a load from its staged records first reads them through. If some are damaged it stays before that entry, and is rewritten like any damaged store, with the missing records from peers (`store/src/repair/staged.rs`).
A peer that has passed the load forgets the records after 30 s. So once a sound peer has saved the affected shards, the store goes on and copies only those.
To fetch the records and write them over the damaged ones would not do, since a scan would still read the bad block beneath.

**Cost.** A replica that has restarted since it inspected a load, or never did, reads the records twice. The rewrite needs room for a second store.

**What remains.** If a record is readable nowhere, its replicas wait before the load, and a backup must be restored. The row is then on no disk, so its table can never be served again as it was acknowledged.
The other tables could be, if the store passed the load as one that it had missed. But that entry deletes the staged records, and a replica that is only down or slow may need them to complete its own.
No store can tell that none will, so it would take a new command by which an operator gives the load up. That was not built.

**Tests.** `a_load_that_is_damaged_on_every_replica_is_pieced_together` and the next in `crates/weir/tests/disks.rs`.

**The first fix could hang,** as the simulator found. A store that waits holds its worker's stream back. If the voters began a new epoch meanwhile, no peer answered it again.
After 10 s with no answer it now goes stale, which keeps its records and lets the stream go on.
