# Weir kept queuing for a table that it could not publish

**Status:** fixed

**Found by** an independent test of [the fix for busy tables](new-table-that-is-always-read-is-never-followed.md).

**How it showed.** The writers of a table that Weir's role did not own stalled for over a second, every 11 s.

**Cause.** Weir got its lock, failed to publish the table, and paused only after a timeout.

**Fix.** It queues for no table of another owner, and only once for any that is refused for another reason than a lock.

**Test.** `a_table_that_is_never_free_is_followed_if_its_transactions_are_short` in `crates/weir/tests/upstream/harm.rs`.
