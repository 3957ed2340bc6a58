# 3.1 One accepted write into a table with a dozen indexes took every worker to several times `--memory`

**Status:** partly fixed

**How it showed.** An `INSERT` of 30 MB into a table with 12 indexes took workers of 256 MiB past 1 GiB. Under a container's limit they were
killed, and again at every restart, since the entry is in the log.

**Cause.** Every index holds whole rows. The store put an entry's rows for all indexes in one batch, which RocksDB copied twice more.

**Fix.** The writer counts an entry as its rows times the indexes that it has here. Beyond a memtable's size (4 to 16 MiB) it writes them as sorted files, a shard of an
index at a time, and RocksDB takes those in together with the new position (`store/src/writer/changes.rs`). Applying it in several batches was the other way, but a crash would then
leave a disk that is at no position.

Still open: the size of a transaction is bounded by the memory of its gateway, so a large worker can send one that is too large for a small node.

**Test.** `weir/tests/memory.rs`, `a_write_into_many_indexes_is_applied_within_memory_and_survives_a_restart` (355 MiB before, 78 after). The simulator sends small entries this way too.

**Cost.** Such an entry waits for a flush and an fsync at each replica.
