# A backup failed if one of its later workers was down

**Status:** fixed

**Found by** an independent test of disks and recovery.

**How it showed.** With one worker of three stopped, `weir backup` ended with "Connection refused".

**Cause.** It did without a later `--url` that was silent, but not one that refused the connection.

**Fix.** It does without any later session that cannot be opened, and says why. A URL that cannot be parsed is still an error.

**Test.** `a_backup_does_without_a_later_worker_that_is_down_when_it_begins` in `crates/weir/tests/backups.rs`.
