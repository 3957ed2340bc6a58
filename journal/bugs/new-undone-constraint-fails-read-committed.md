# A constraint that was rolled back failed a transaction at `READ COMMITTED`

**Status:** fixed

**Found by.** An independent test of the locks.

**How it showed.** After `SAVEPOINT s; ALTER TABLE c ADD CHECK (...); ROLLBACK TO s`, any write of `c` gave the transaction's next statement `40001`.

**Cause.** A serializable transaction has learned that the constraint held, so its tables count as read. That was applied at both levels.

**Fix.** At `READ COMMITTED` only the constraints that the draft still has are checked again or validated (`jobs/src/staging.rs`). One that a rollback brings back is checked before the next statement. `ROLLBACK TO` also forgets the reads of the tables that only undone DDL had read.

**Test.** `migrations::read_committed::a_constraint_that_is_gone_need_not_go_on_holding`.

**Cost.** None.
