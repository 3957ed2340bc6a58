# `MATERIALIZED` and `OFFSET 0` were accepted and ignored

**Status:** fixed

**How it showed.** `WITH numbers AS MATERIALIZED (SELECT ... WHERE id NOT IN (...)) SELECT ... FROM numbers WHERE body::int > 5` failed with `22P02`
on a row that `numbers` does not have. As a view it could not be read. These two clauses are how one prevents that in PostgreSQL.
It failed likewise on a row that an `EXCEPT` takes away.

**Cause.** The binder dropped both, so the outer test was moved beneath the subquery's joins and its `HAVING`.

**Fix.** Such a subquery is put behind a barrier. As with a view, only tests that cannot fail move past what drops its rows.

**Test.** `tests/sql/subqueries.slt`, "MATERIALIZED and OFFSET 0 keep the outer query's tests from the rows that a subquery drops".

**Cost.** An outer test that calls a function or casts is tried after such a subquery's joins.
