# A batch took an advisory lock before the row that it had updated

**Status:** fixed

**Found by** an independent test of the drivers. A transaction that took the same two locks in the written order got `40P01`.

**Cause.** A batch locked its rows only at its commit.

**Fix.** It locks them before any statement that calls a lock function ([floors and shortcuts](../floors-and-shortcuts.md)).

**Cost.** A round trip to the leader for such a batch.

**Test.** `a_batch_waits_for_its_row_before_it_takes_an_advisory_lock` in `crates/weir/tests/sessions/shortcuts.rs`.
