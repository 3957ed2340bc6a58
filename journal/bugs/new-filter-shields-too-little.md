# `FILTER` did not shield all that its aggregate computes

**Status:** fixed

**How it showed.** `string_agg(word, ',' ORDER BY 10 / y) FILTER (WHERE y <> 0)` divided by zero, and so did `sum(10 / y) FILTER (WHERE y <> 0) OVER ()`. A view of either could not be read.

**Cause.** Sort keys, and the operands of an aggregate over a window, were computed for every row.

**Fix.** All that an aggregate takes from a row is guarded by its filter.

**Test.** `crates/sql/tests/sql/answers/guards.sql`, "A FILTER shields the keys".
