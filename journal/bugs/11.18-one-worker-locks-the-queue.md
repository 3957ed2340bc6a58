# One worker locked the whole queue

**Status:** fixed for the forms that were found

**Found by** an independent test of the locks. A `FETCH`, or a locking subquery under a `LIMIT` or a `WHERE`, locked all 50 jobs where PostgreSQL locks one.

**Cause.** A locking query ran to its end before anything read it. An advisory lock in a `WHERE` was taken before its subquery's rows were sorted, and for the spare candidates of `SKIP LOCKED`.

**Fix.** A cursor lists its rows at `DECLARE` and locks them at `FETCH` (`exec/src/locking_cursor.rs`), leaving out those that its transaction has changed. A subquery takes its reader's conditions and limit (`sql/src/bind/chain/lock_demand.rs`).
Advisory locks follow the subquery's order, and `SKIP LOCKED` computes no spare row if that would take one.

All of a query's rows are still locked at once if a join lies between it and the limit, if its cursor has a `LIMIT`, or if the protocol's portal is read in parts.

**Cost.** Each `FETCH` is a round trip to the leader. At `SERIALIZABLE` such a cursor has read all its rows, even with `SKIP LOCKED`.

**Test.** `crates/weir/tests/sessions/locks/needed.rs`.
