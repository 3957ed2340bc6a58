# A rolling restart of the other workers failed a backup

**Status:** fixed

**How it showed.** Four of five workers were restarted in turn, with the cluster healthy in between. A backup through the fifth ended with "snapshot too old".

**Cause.** A worker that restarts has no position before its last flush, and a new replica none before its copy. So some shard had no replica at the backup's position.

**Fix.** The backup begins again at a later position, up to ten times. To keep old positions across restarts would take a checkpoint of each store for each long transaction.

**Test.** `crates/weir/tests/backups.rs`: `a_backup_outlasts_a_restart_of_every_other_worker`.

**Cost.** What had been read is read again.
