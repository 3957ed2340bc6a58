# One worker locked the whole queue

**Status:** partly fixed. A cursor that waits for rows, or has a join, still locks them all at `DECLARE`

**Found by** an independent test of the locks. A `FETCH`, or a locking subquery under a `LIMIT` or a `WHERE`, locked all 50 jobs where PostgreSQL locks one.

**Cause.** A locking query ran to its end before anything read it. An advisory lock in a `WHERE` was taken before its subquery's rows were sorted, and for the spare candidates of `SKIP LOCKED`.

**Fix.** A subquery takes its reader's conditions and limit (`sql/src/bind/chain/lock_demand.rs`).
Advisory locks follow the subquery's order, and `SKIP LOCKED` computes no spare row if that would take one.

All of a query's rows are still locked at once if a join lies between it and the limit, if it is such a cursor's, or if the protocol's portal is read in parts.

**A failed attempt.** A cursor listed its rows at `DECLARE`, and each `FETCH` ran its statement again to lock the next ones. An independent test found three faults that 0.2 does not have:

- At `READ COMMITTED`, a row that another transaction had changed was computed again with all tables at the `FETCH`'s snapshot, not just the locked ones. One result mixed two states of a joined table, and rows dropped out.
- At that level, a row whose primary key had changed since `DECLARE` was left out, because it was looked up by its old key.
- Each `FETCH` bound the query again, so it failed after `SET search_path`, a rename or `SET TRANSACTION READ ONLY`.

Wrong rows are worse than too many locks, so it was taken out. Another attempt must keep the binding and the snapshot of `DECLARE`, read only the locked rows anew, and follow a row whose key has changed.

**The second attempt** is for the cursor of a queue: one table, `SKIP LOCKED`, no limit, nothing volatile, and no enum, whose labels a binding has written in (`exec/src/skipping_cursor.rs`). It keeps its binding, and has no other table to mix up.
It skips a row whose key has changed, as it would have while that was locked. A cursor that waits may not do so, and the log has such a change only as a delete and an insert.

**Test.** `crates/weir/tests/sessions/locks/needed.rs`, for the part that is fixed. Expected to fail: `tests/known-bugs/cursor_locks_all_its_rows.py`.
