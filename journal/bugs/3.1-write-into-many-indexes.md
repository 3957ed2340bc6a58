# 3.1 One accepted write into a table with a dozen indexes took every worker to several times `--memory`

**Status:** fixed. Two cases were found and fixed later, as bugs of their own: [large rows on a small worker](new-large-row-passes-small-worker.md), and [a large write on the voters](new-large-write-passes-voters-memory.md).

**How it showed.** An `INSERT` of 30 MB into a table with 12 indexes took workers of 256 MiB past 1 GiB. Under a container's limit they were
killed, and again at every restart, since the entry is in the log. And one of 58 MB, through a worker of 2 GiB, took voters and workers of 128 MiB to over twice that.

**Cause.** Every index holds whole rows. The store put an entry's rows for all indexes in one batch, which RocksDB copied twice more.
Only the gateway's memory, and a fixed 64 MiB, bounded a transaction, though every node holds it about five times over.

**Fix.** The writer counts an entry as its rows times the indexes that it has here. Beyond a memtable's size (4 to 16 MiB) it writes them as sorted files, a shard of an
index at a time, and RocksDB takes those in together with the new position (`store/src/writer/changes.rs`). Applying it in several batches was the other way, but a crash would then
leave a disk that is at no position.

Each node also says how large a submission it can hold: a fifth of its memory less 32 MiB, counting 128 bytes for each row and 32 for each read (`log/src/size.rs`).
The controller records that in the placement, so every gateway knows the least, also after an election and while that node is down. Beyond it a transaction gets `54000`
before it is sent. A `COPY` is staged sooner, a write suspends its stored tables, and builds and moves of windows take smaller steps. A restore stages all but its smallest parts, so the limit does not bind it.
A gateway's own memory runs out before its own limit does, so equal nodes accept what they did. An entry that was sent before a smaller node first reported is not bounded by it.

**Test.** `weir/tests/memory.rs`, `a_write_into_many_indexes_is_applied_within_memory_and_survives_a_restart` (355 MiB before, 78 after). The simulator sends small entries this way too.
`the_smallest_node_sets_the_limit_on_a_transaction` there, and `cluster/tests/controller/main.rs`, `the_smallest_node_counts_through_silence_and_elections_until_it_leaves`.

**Cost.** Such an entry waits for a flush and an fsync at each replica. The placement, reports and the voters' exchange of times have a new field. One node of 128 MiB limits all transactions to 19 MiB.
