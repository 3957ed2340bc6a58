# A worker that had just restarted wrote to a table that another had locked

**Status:** fixed

**Found by** an independent test of the locks.

**How it showed.** At `READ COMMITTED`, clients on three workers guard a counter with either `LOCK g IN SHARE ROW EXCLUSIVE MODE` or `UPDATE g SET id = id`. A worker gets `SIGTERM` and is started again about every 2 s. One transaction of each kind read the same value, and both committed.

**Cause.** A worker starts from the state on its disk, and a statement in a transaction takes its weak locks when it is parsed, before anything has proved that state fresh. The worker's earlier process had answered the drain, so the grant did not name it as passed, and the commit was not refused.

**Fix.** [Any later grant](../when-a-weak-lock-lapses.md) in the way of a weak lock makes it lapse. So that such a writer waits and does not fail, a worker also grants no weak lock until its head has reached a proof that was begun after it started. That part holds in format 2 too.

Reading found a smaller gap of the same kind. At `READ COMMITTED` a statement could take its snapshot just before the holder of `LOCK TABLE` committed, and its weak lock just after. It now takes a new snapshot then (`RelationLocks::were_excluded_since`). No test can hold a statement in that moment.

**Cost.** A commit request lists its weak locks. The cluster's state has an entry for each relation that has had a strong lock.

**Test.** `a_worker_that_has_just_started_grants_no_lock_by_the_state_on_its_disk` in `crates/weir/tests/sessions/locks/failures.rs`, and `crates/commit/src/tests/lapses.rs`.
With three voters and two threads to a worker, the load above showed the bug in 6 of 16 runs of 70 s before the fix, and in none of 24 after it.
