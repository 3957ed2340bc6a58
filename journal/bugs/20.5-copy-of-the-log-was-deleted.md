# A returning worker deleted the only copy of a write

**Status:** fixed

**Found by** an independent test of recovery.

**How it showed.** A worker crashed with a write in `log-copy` that its store had yet to save, and the log was forced to go on without it. When it returned it removed the copy, and `weir status` gave no warning.

**Cause.** The leader judged divergence by the worker's head, which after a crash is its store's position. The worker followed the new history from there, and then found its copy to be of another.

**Fix.** A worker follows no history that lacks the end of its copy, and the leader judges by that end. So the store and the copy are set aside together. A copy of another history that is found beside any other store, such as an empty one, is set aside alone, with the same warning.

**Cost.** After a forced recovery, a crashed worker may set its store aside for entries with no rows, and copy its shards again. A worker reads its copy of the log before it enters a new epoch.

**Test.** The scene `last-write-in-a-copy`, and `a_write_that_only_a_copy_of_the_log_has_is_set_aside_and_can_be_had_back` in `crates/weir/tests/disks/set_aside.rs`.
