# Three things that the store assumed wrongly of RocksDB

**Problem.** A reading of RocksDB's source, beside ours, found three wrong assumptions. The tests had missed them because their stores had few files, or never looked again after a failure. None lost data.

| We assumed | RocksDB 11.12 | What followed |
|---|---|---|
| A file's `num_entries` and `num_deletions` are its counts | It loads them for twenty new files of each version (`Version::UpdateAccumulatedStats`), and reports 0 for the rest | A wide file of 2,016 deletions was taken for a tiny one, and sinking it wrote 4,036 files. Deletions beyond the twentieth file were not seen, so their room was not freed |
| `OnCompactionBegin` comes before every compaction | `CompactFiles` does not call it, and runs on the caller's thread | Those compactions competed with clients at full priority |
| `background-errors` says that writes are stopped | It only rises, and counts failed compactions too | After one failure, every small write went to another thread until the node was restarted |

**Counts.** A comment said that RocksDB learns twenty more counts at each flush. That was wrong too: a file that has been given a compensated size is never looked at again. The options:

- *Take 0 for "many".* That stops the cutting into single keys, but a file of a few keys that lie far apart needs it, and the deletions stay unseen.
- *`max_open_files = -1`.* RocksDB then loads every count, but keeps every file open, whatever the node's memory.
- *Read each file's properties.* The reader of [direct reads](direct-reads.md) already could. It takes three small reads for a file, once. We took this (`store-rocks/src/counts.rs`), and that file is now sunk with under 100.

**Priority.** `OnSubcompactionBegin` is called for `CompactFiles` too, which looked like a fix of one word. But the thread is one of the blocking pool, and a process without privileges cannot raise a priority again.
Later flushes and statements would have run at the low one. So each such compaction gets a thread of its own (`courtesy.rs`).

**Errors.** The store now counts the failures that stop writes, and how many of those came before a write that succeeded. A plain flag could be cleared by a write that began before the failure.

**Tests.** Those in `counts.rs`, `courtesy.rs` and `tombstones.rs`, `tombstones_count_in_files_that_rocksdb_has_not_counted`, `a_store_takes_writes_after_a_compaction_has_met_damage` and `a_store_is_congested_only_until_the_disk_takes_its_flush`.
Each failed with its fix undone. The first attempt at the one in `tombstones.rs` did not, since its wide file was in level 0, where nothing is cut.
