# Some limits took advisory locks for rows that they dropped

**Status:** fixed for limits and cursors; open for a subquery that no row reaches

**Found by** an independent test of the fix for 10.6.

**How it showed.** A query that claimed one job also locked others, which nobody then unlocked. Limits and cursors drew from sequences for rows that were never read.

**Cause.** Sorts that break ties, merged unions, windows, joins, recursions and shared `WITH` queries all read ahead. An outer condition was also carried into a `WITH` query or an `IN` subquery, which then had too few effects.

**Fix.** The finished plan is [made to keep to demand, or is refused](../effects-on-demand.md). That page has the costs.

**Test.** `crates/weir/tests/sessions/effects.rs`.

**What is left.** Once a statement shares one volatile query, it shares every uncorrelated volatile subquery, and runs each beforehand. The check of their readers lets one pass that no row may reach.
`tests/known-bugs/unreached_subquery_takes_locks.py` shows that. An `EXISTS` also ignores an `ORDER BY` within it, and so stops at the first row, where PostgreSQL may sort them all.
