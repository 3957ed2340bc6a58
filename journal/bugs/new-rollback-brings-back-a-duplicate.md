# A rollback to a savepoint could bring back a duplicate under a unique key that the transaction had moved past

**Status:** fixed

**How it showed.** A block inserted a duplicate, made a savepoint and deleted it. A unique key was added, and the block's snapshot moved on. After `ROLLBACK TO`, an upsert by that key
changed one of the two rows, and the block committed. The key holds and nothing is lost, but the insert came before the key and the upsert after it, which no serial order gives.

**Cause.** A move checked only the rows and the deferred checks that the transaction had at that moment, and not those that a savepoint could bring back.

**Fix.** A move checks the rows of each savepoint against every kind of constraint that is new to it, and its deferred checks too (`Workspace::misfit`). Otherwise the transaction stays on its snapshot.
If its commit both breaks a constraint and cannot follow a migration, it gets the constraint's error.

**Test.** `crates/weir/tests/migrations/order.rs`: `a_transaction_does_not_move_past_a_constraint_that_a_savepoint_would_break`.

**Cost.** A move past a new constraint checks the rows once for each savepoint before which its tables were written. A block that stays behind for a savepoint's sake gets `40001` if it then writes a table that has been renamed.
