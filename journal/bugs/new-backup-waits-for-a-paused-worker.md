# A backup waited for ever for a paused worker

**Status:** fixed

**Found by** an independent test of clients. It was one of the later `--url`s.

**Cause.** Nothing limited the wait, and the worker's kernel kept the connection alive.

**Fix.** A later session that is silent for 30 s is lost, and the first finishes its share.

**Cost.** If it was only slow, one table's share is read twice.

**Test.** `a_backup_does_without_a_later_worker_that_falls_silent` in `crates/weir/tests/backups.rs`.
