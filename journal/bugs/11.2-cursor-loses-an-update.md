# A cursor let a serializable transaction lose an update

**Status:** fixed

**Found by** an independent test of the locks. After two read refreshes, a cursor gave a balance of the first snapshot, and its transaction overwrote a later one.

**Cause.** Open cursors were found by a reference count, which the first refresh reset. What they read afterwards counted as read at the latest snapshot.

**Fix.** The executor lists its unfinished queries (`exec/src/open_queries.rs`). `reads_to_validate` adds their tables to the recorded reads, and both the refresh and the commit use it.

**Cost.** A transaction with an unfinished cursor cannot be refreshed past any write of that cursor's tables.

**Test.** `a_cursors_tables_are_validated_by_every_refresh` in `crates/weir/tests/sessions/locks/validation.rs`.
