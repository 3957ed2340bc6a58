# Ids and times were taken before the lock that orders them

**Status:** fixed

**Found by** an independent test of the drivers. Blocks and batches that updated one row and then inserted an event committed their ids and times out of order, so a reader of `id > last` missed events. So did an autocommit `INSERT ... SELECT ... FOR UPDATE`.

**Cause.** A batch took its locks only at its commit, where the leader redid the update and kept the old id. A single statement runs before it locks, and was not run again if the holder had left the row unchanged.

**Fix.** A batch locks what it has written before a statement that draws or reads the clock. A statement that does both is run again if a holder of its row has committed since its snapshot. A batch that is run again does not replay values that it drew under a lock. See [floors and shortcuts](../floors-and-shortcuts.md).

**Cost.** A round trip to the leader for each later write of such a batch, so about twice the trips for a pipeline of inserts with serial ids. A single statement with both takes locks even in autocommit, and leaves a gap in the ids when it is run again. A pipeline that updates a row, then fetches a new id, and then conflicts, gets `40001` where it used to be run again with that id.

**Test.** `values_that_are_taken_under_a_rows_lock_rise_with_its_holders` in `crates/weir/tests/sessions/shortcuts.rs`.
