# `RETURNING *` of a table with no columns got `XX000`

**Status:** fixed

**Found by** an independent test of bad input.

**How it showed.** `WITH x AS (DELETE FROM t RETURNING *) ...` panicked in the planner, which was contained.

**Cause.** A step passes on its rows as an array for each column, and there was none.

**Fix.** It gets `42601`, as in PostgreSQL.

**Test.** The end of `tests/sql/chains.slt`.
