# The end of a backfill stalled all tables' writes

**Status:** partly fixed. Large loads and very large entries are still ingested under the writer

**Found by** an independent test with slow disks. With half a second for each sync, writes of another table waited for 7 s when an index was finished.

**Cause.** The sorted files were flushed, synced and ingested while the store's writer was held, and all replicas did so together.

**Fix.** The writer only fixes the files' place among its batches. Later batches are held in memory, where reads see them, until the files are in. See [the design](../deliveries-beside-the-stream.md).

**Test.** The tests of `crates/store/src/engine/deferring.rs` and `overlay.rs`. The store's simulated cluster takes the same path.

**Cost.** Up to one sorter's memory more during a delivery, beyond which the writer waits as before. A delivery's cursors are durable only with the next flush, so a crash within 15 s repeats it. The files of a large load or a very large entry are still ingested under the writer, since they must be seen at their own position.
