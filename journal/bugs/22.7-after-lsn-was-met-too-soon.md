# `weir.after_lsn` passed a migration, or was met by an old timeline

**Status:** fixed

**Found by** an independent test of following. Reads lacked a rewrite from before their position, or a row that was written after a failover.

**Cause.** The position followed the stream, which has no trace of DDL. And a position does not name its timeline.

**Fix.** The position stops at the end that the last probe saw. That is not enough: a migration's commit can be in the log and not yet visible, and Weir may not have heard of a failover. So each new value of `weir.after_lsn` is proved by one barrier. Allowing a second of slack was rejected, since a failover can take less.

**Cost.** A round trip for the first read after each new value. A new value cannot be met while the upstream is down.

`pg_last_wal_replay_lsn()` [needed another fix](new-replay-lsn-passed-a-migration.md). As on any standby, it names no timeline.

**Test.** `no_position_passes_a_migration_that_weir_has_yet_to_see`, `a_failover_that_loses_a_write_waits_for_the_operator` in `crates/weir/tests/upstream/history.rs`.
