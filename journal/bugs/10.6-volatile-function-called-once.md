# 10.6 A volatile function ran once for many rows, or for rows that did not reach it

**Status:** fixed, but for one case (`tests/known-bugs/limit_does_not_stop_locks.py`)

**Found by** an independent test of the answers.

**How it showed.** A volatile SQL function whose body has a `FROM` gave many rows the same random token: beside `generate_series` in a select list, in a `LATERAL` subquery, as `FROM t, f(t.id)`, and in `ON CONFLICT DO UPDATE`. Under `CASE` it took advisory locks for rows outside its branch. Likewise `SELECT nextval('s') ... LIMIT 2` drew for every row, and `currval` in `RETURNING` could be a later row's.

**Cause.** Such a call becomes a subquery, and a subquery becomes a join. The join was tied to the rows of its own query only, before a set-returning function had multiplied them. A query around it took it for a sample that PostgreSQL draws once. No volatile subquery had a guard.

**Fix.** `sql/src/bind/volatile.rs` now has these rules together. A set-returning function comes first. A correlated query that calls such a function is run for each outer row, even if the body ignores its argument, or the outer rows are equal rows of a recursion. A subquery that draws or locks is guarded by the conditions around it. A limit is applied before the draws, and `currval` is read in the operator that draws.

Four cases get `0A000`, since a join cannot run as often as PostgreSQL's subplan: such a function in `ON CONFLICT`; a correlated subquery that draws or locks in a query with a limit; an uncorrelated one that only some rows reach; and `currval` beside the rows of a `WITH` query that draws for each. A volatile function that reads the table being written is now refused within a plain view too.

**Test.** The ends of `tests/sql/volatile.slt` and `routines.slt`.

**Cost.** Those refusals, of statements that 0.2 answered wrongly. A limit still does not stop such a subquery early if that is in a `WITH` query or a view.
