# For update leaves advisory locks

**Status:** open

**Found by** an independent test of the fixes of SQL.

**How it showed.** A `FOR UPDATE` query takes advisory locks for rows that an outer `LIMIT` or a cursor never reads.

**Cause,** from reading the code. `exec/src/locking.rs` plans the locking step without knowing how many rows are wanted.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/for_update_leaves_advisory_locks.py`, which is expected to fail.
