# A read-only transaction at `READ COMMITTED` got `40001` after a rewrite

**Status:** fixed

**Found by** an independent test of the clients.

**Cause.** It takes no locks, yet each refresh demanded that the relations of its earlier statements be unchanged.

**Fix.** Until it writes, such a transaction forgets the relations that it has not locked.

**Test.** `a_reader_that_takes_no_locks_follows_any_migration_at_read_committed` in `crates/weir/tests/sessions/locks/isolation.rs`.
