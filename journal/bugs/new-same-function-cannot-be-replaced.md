# Same function cannot be replaced

**Status:** open

**Found by** an independent test of the fixes of SQL.

**How it showed.** After an upgrade from 0.2, replacing a function by its own text gets `2BP01` if it uses `^` or `log10` and an index calls it.

**Cause,** from reading the code. `sql/src/ddl/users.rs` compares the host's function with the new, correctly rounded one.

**Fix.** None has been tried.

**Test.** None yet. Under 0.2, make `square(x float8)` as `SELECT x ^ 2` and an index on it. Upgrade, and run its `CREATE OR REPLACE` again.
