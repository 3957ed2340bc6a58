# 2.13 A volatile `WITH` query was run again for each outer row

**Status:** fixed

**How it showed.** A query that made a new id for each of 10 teams gave 300 rows 300 ids. Named twice, such a query was refused.

**Cause.** Every volatile call in a correlated subquery was tied to the outer row, including those that came from a `WITH` query or an
uncorrelated subquery.

**Fix.** If such a subquery would be run twice, the statement is bound again with it as a step of its own, whose rows are parameters of the
rest (`sql/src/bind/share.rs`). A `SELECT` stays a read.

**Test.** `tests/sql/volatile.slt`, "A WITH query is computed once".

**Cost.** Those statements are bound twice, and hold the subquery's rows in memory. Where no step is possible they are refused: in the
definition of a plain view, and for a `WITH` query that itself takes values from an outer query. So a plain view that uses a volatile `WITH` query
or subquery inside a correlated subquery, which used to be accepted, is now refused.
