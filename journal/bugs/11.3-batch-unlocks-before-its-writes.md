# A batch released its advisory lock, and was then run again

**Status:** fixed, but for a false deadlock

**Found by** an independent test of the clients. The second run overwrote what the next holder had written.

**Cause.** `pg_advisory_unlock` acted at once, though the statements before it had locked no row yet, and nothing could take the release back.

**Fix.** While work that was done under a lock may be run again, an unlock only counts. The lock goes when the statement ends, or the batch commits. If the batch must wait first, for a lock, a sleep or its client, it locks its rows, releases the lock, and is not run again.
(The first fix did so before any further statement. A second test found that `read; unlock; write` then nearly always got `57P03` beside a busy row.)
Nor is one whose client has been told of a session lock that it took. Locks that only an abandoned run took by `SKIP LOCKED` or `pg_advisory_xact_lock` are released.

**Cost.** Such a batch fails at a later conflict, with `57P03` or `40001`.

An `UPDATE` or a `DELETE` releases what its source has unlocked before it waits, since any of its rows could be the first in PostgreSQL. By the same argument it may keep what its `RETURNING` unlocks. An `INSERT` of one row, with no `RETURNING`, releases too.

**What remains.** Any other `INSERT`, a `MERGE`, a `WITH`, and a write that unlocks both in its source and in `RETURNING` keep the lock while they wait, which can be a deadlock that PostgreSQL would not have. Their unlock may be meant to follow a write, and to release it early would bring the lost update back.
To tell, the executor must note for which row each call was made. It computes all of a source before it writes, and does not. That has not been tried.

**A failed attempt** released the lock before any wait. The false deadlock went, but a `WITH` that unlocked for each row that it updated then freed its lock although it ended up updating none. PostgreSQL keeps that lock (`a_run_that_is_abandoned_has_locked_and_unlocked_nothing`).

**Test.** The last six of `crates/weir/tests/sessions/locks/advisory.rs`. Expected to fail: `tests/known-bugs/insert_keeps_what_it_has_unlocked.py`.
