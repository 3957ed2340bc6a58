# Under a raised staleness bound, a backup in a partition lacked acknowledged writes

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** With `weir.max_staleness` at an hour, a backup through a worker that was cut off had half of the rows, and exited with 0.

**Cause.** Its sessions set `weir.consistency` to `auto`, which goes by the bound.

**Fix.** Every session of a backup or a restore is `strict`.

**Cost.** No backup can be made while the voters are down.

**Test.** `a_backup_waits_for_the_log_though_reads_may_be_stale` in `crates/weir/tests/backups/mishaps.rs`.
