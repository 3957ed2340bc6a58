# 10.6 A volatile function ran once for many rows, or for rows that did not reach it

**Status:** fixed

**Found by** an independent test of the answers.

**How it showed.** A volatile SQL function whose body has a `FROM` gave many rows the same random token: beside `generate_series` in a select list, in a `LATERAL` subquery, as `FROM t, f(t.id)`, and in `ON CONFLICT DO UPDATE`. Under `CASE` it took advisory locks for rows outside its branch. Likewise `SELECT nextval('s') ... LIMIT 2` drew for every row, and `currval` in `RETURNING` could be a later row's.

**Cause.** Such a call becomes a subquery, and a subquery becomes a join. The join was tied to the rows of its own query only, before a set-returning function had multiplied them. A query around it took it for a sample that PostgreSQL draws once. No volatile subquery had a guard.

**Fix.** `sql/src/bind/volatile.rs` has the rules for a subquery that is only random. A set-returning function comes first. A correlated query that calls such a function is run for each outer row, even if the body ignores its argument, or the outer rows are equal rows of a recursion.

A subquery that draws or locks is no join, but [a subplan](../subplans.md) that is run when a row reaches it. So a limit stops it, even from above a `WITH` query or a view. A limit is applied before the draws of its own query, a draw beneath any other limit or a condition is made only when it is reached, and `currval` is read in the operator that draws.

Three cases get `0A000`: a `LIMIT` above a `LATERAL` subquery of several rows that draws or locks; `currval` beside several rows of a `WITH` query that has drawn from that sequence for each; and a volatile function that reads the table being written, within a plain view too.

**Test.** `tests/sql/subplans.slt`, and the ends of `volatile.slt` and `routines.slt`.

**Cost.** Those refusals. A subplan is planned for each row, and each draw that is made on demand waits for the leader.
