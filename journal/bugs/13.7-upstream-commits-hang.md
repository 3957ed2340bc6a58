# 13.7 The upstream's commits hung under `synchronous_standby_names = '*'`

**Status:** fixed

**Found by** an independent test of following under faults.

**How it showed.** Once that was set, every commit waited for Weir, which waited to see the commit.

**Cause.** The setting was read only when an applier began.

**Fix.** Every probe reads it, and the applier leaves with an error. That would not help a paused worker. So each confirmation is followed at once by
a status with no flushed position, and PostgreSQL never waits for such a standby.

**Cost.** `pg_stat_replication` shows no `flush_lsn` for Weir. The slot's `confirmed_flush_lsn` moves as before.

**Test.** `crates/weir/tests/upstream/harm.rs`: `no_commit_waits_for_weir_as_for_a_synchronous_standby`.
