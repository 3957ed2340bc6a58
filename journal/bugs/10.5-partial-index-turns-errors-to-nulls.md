# 10.5 A partial index made its expression NULL where it should fail

**Status:** fixed

**Found by** an independent test of the optimizations.

**How it showed.** With an index on `((data->>'user')::int) WHERE kind = 'login'`, `DELETE ... WHERE (data->>'user')::int IS NULL` deleted a row of another kind whose user was `'ann'`. An index of all rows on that expression was then accepted, and the row could no longer be updated.

**Cause.** An index's expression is kept in a hidden column, which is NULL where it fails for a row that the index leaves out. The planner read that column for the expression in every statement, and a later index took it over untested.

**Fix.** The planner reads the column where the statement repeats the index's condition. Where the statement only tests the same columns, as with a parameter, it reads it in tests that NULL cannot pass, which skip the failing row as any index may. Indexes share a column only if they have the same condition, or the expression cannot fail. A domain's error for a row that is left out no longer refuses that row.

**Test.** The end of `tests/sql/rewrites.slt`, and `crates/exec/tests/exec/random_plans.rs`.

**Cost.** Other statements no longer use such an index, as in PostgreSQL. Nor does `ORDER BY` the expression, if the condition's constant comes as a parameter. A second index of the expression with another condition rewrites the table. An index that 0.2 accepted over a failing row is [marked as broken](new-false-constraints-survive-the-upgrade.md), since no value is right for that row.
