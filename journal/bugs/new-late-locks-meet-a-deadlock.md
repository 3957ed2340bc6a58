# A migration or a load gets `40P01` where PostgreSQL has no deadlock

**Status:** open

**Found by** reading the manual against PostgreSQL.

**How it showed.** A transaction holds a row or an advisory lock, and alters or loads a table. Another writes that table, and then waits for the lock. The first gets `40P01` at its commit. The writer commits, and nothing is lost.

**Cause.** Both wait for the table's writers only at their end. PostgreSQL's `ALTER TABLE` would have kept the writer out from the start, and its `COPY` waits for no writer.

**What was tried.** A load first passed such a writer, which then got `40001`, [or lost rows to a cascade](new-load-passes-its-waiters-earlier-locks.md). So it is the load that fails.
A migration could lock at its first statement, but would then stop the table's writers for its whole backfill. That has not been built. `LOCK TABLE` at the start of a transaction does just that, and avoids the error.

Loads of a parent table may also [starve one of an older child](K20-load-fails-its-writers.md). That is from reading the code, and has not been reproduced.

**Test.** `tests/known-bugs/late_locks_meet_a_deadlock.py`, which is expected to fail.
