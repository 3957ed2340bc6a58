# `MATERIALIZED` and `OFFSET 0` were accepted and ignored

**Status:** fixed

**How it showed.** `WITH numbers AS MATERIALIZED (SELECT ... WHERE id NOT IN (...)) SELECT ... FROM numbers WHERE body::int > 5` failed with `22P02`
on a row that `numbers` does not have. As a view it could not be read. These two clauses are how one prevents that in PostgreSQL.
It failed likewise on a row that an `EXCEPT` takes away.

**Cause.** The binder dropped both, so the outer test was moved beneath the subquery's joins and its `HAVING`.

**Fix.** Such a subquery is put behind a barrier. As with a view, only tests that cannot fail move past what drops its rows.
A subquery that takes values from an outer query gets none. An independent audit found that with one, the outer query was copied into it:
a volatile one was refused with `0A000`, and ten `LATERAL (SELECT ... OFFSET 0)` in a row with `54001`.

**Test.** `tests/sql/subqueries.slt`, "MATERIALIZED and OFFSET 0 keep the outer query's tests from the rows that a subquery drops", and the cases after it.

**Cost.** An outer test that calls a function or casts is tried after such a subquery's joins.
