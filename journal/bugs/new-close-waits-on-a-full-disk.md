# A store on a full disk could never be closed

**Status:** fixed

**How it showed.** On a busy machine, `a_disk_that_old_versions_of_rows_have_filled_is_freed_too` hung for as long as it was left. It was closing a full store. A copy of that store was freed in 4 s once it had been opened again.

**Cause.** RocksDB flushes as it closes, and first waits until level 0 has few enough files. Its compactions kept failing for want of room, and nothing pauses them in a store that is being closed. A worker closes a store that it has replaced.

**Fix.** It does not flush then (`store-rocks/src/lib.rs`). Nothing counts on more than the last flush, since a node ends without closing its store.

**Test.** `crates/store-rocks/tests/full_disk.rs`: `a_store_is_closed_without_a_flush`.
