# 2.11 `SET (a, b) = (SELECT ... LIMIT 1)` stored parts of two rows

**Status:** fixed

**How it showed.** With a tie, or `ORDER BY random()`, one address's city was stored with another's zip code.

**Cause.** The subquery was copied for each of its columns.

**Fix.** It is joined once, and each value is a field of that one row.

**Test.** `tests/sql/ties.slt`, "A subquery's values are of one row"; `tests/sql/volatile.slt`, "One that does is computed once".
