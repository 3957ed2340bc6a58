# A test that tells equal values apart split their group

**Status:** fixed

**How it showed.** With `1.0` once and `1.00` twice, `WITH g AS (SELECT price, count(*) ... GROUP BY price)` counted 3, but 2 where the
query around it tested `scale(price) = 2`. So one `WITH` query had two sets of rows. Likewise for `date + period` with `1 mon` and `30 days`,
and under `DISTINCT`, `UNION` and `EXCEPT`.

**Cause.** Any test of a group's key was moved beneath the aggregate. Only a top-k asked whether the test treats equal values alike.

**Fix.** Both ask (`keeps_whole` in `sql/src/optimize/pushdown.rs`).

**Test.** `tests/sql/spellings.slt`, "A test that tells equal values apart does not split their group".

**Cost.** A test that casts a `numeric`, float, `interval` or `jsonb` key, or passes it to a function, is tried after the grouping. Plain comparisons still come first.
