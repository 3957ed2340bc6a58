# Weir's full disk made the upstream keep its log

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** The slot held 205 MB and growing, with `max_wal_size = 32MB`.

**Cause.** The applier connected every 2 s and applied nothing. The watchdog took each connection for progress.

**Fix.** It counts from when the slot last advanced.

**Cost.** If an applier loses its connection within a transaction of more than `max_wal_size`, all tables may be copied again.

**Test.** `a_connection_that_applies_nothing_does_not_renew_the_slot` in `crates/weir/tests/upstream/harm.rs`.
