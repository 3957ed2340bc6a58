# A sample inside `EXISTS` or `LATERAL` was drawn again for each outer row

**Status:** fixed

**How it showed.** `DELETE FROM t WHERE EXISTS (SELECT FROM s WHERE s.id = t.id)`, where `s` takes 100 rows at random, deleted 85. That was so of a
subquery in `FROM`, and since the fix of 2.35 of a plain view too.

**Cause.** Every volatile call in a correlated subquery was tied to the outer row. PostgreSQL does run a scalar subquery anew, but it makes a join of these two.

**Fix.** No call is tied if the subquery uses the outer row only to filter, join and project, and none of those steps is volatile.

**Test.** `tests/sql/volatile.slt`, "An EXISTS or a LATERAL subquery that only filters a sample".
