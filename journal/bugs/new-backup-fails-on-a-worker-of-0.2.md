# `weir backup` failed on a worker of 0.2

**Status:** fixed

**Found by** an independent test of [the fix for a backup's freshness](new-backup-lacks-upstream-commits.md).

**How it showed.** `column "time" does not exist`.

**Cause.** It asked for two new columns of `weir_backup`.

**Fix.** It does without them. Through such a worker it cannot tell how fresh the followed tables are.

**Test.** `a_worker_of_0_2_can_be_backed_up` in `crates/weir/tests/upstream/upgrade.rs`.
