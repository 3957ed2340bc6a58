# `currval` gave a value that its row drew later

**Status:** fixed

**Found by** following up a failed test of subqueries that draw.

**How it showed.** `SELECT currval('s'), (SELECT nextval('s') FROM t WHERE id = u.id), CASE WHEN ... THEN nextval('s') END FROM t u` gave the subquery's value in its first column. So did a second such subquery or an advisory lock in place of the `CASE`.

**Cause.** A row that must wait for a call is undone, and computed again. Its own draws were put back, but not what a subquery that it had run had done to the session's last values. An earlier fix drew beforehand for rows with `currval`, which covered only draws with no condition.

**Fix.** A subquery's draws are put back with the row's (`exec/src/effects.rs`), and that exception is gone.

**Cost.** One more copy of the session's last values for each call of such a subquery.

**Test.** The last query of `tests/sql/subplans.slt`.
