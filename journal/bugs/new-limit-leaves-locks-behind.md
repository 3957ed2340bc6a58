# Some limits took advisory locks for rows that they dropped

**Status:** fixed

**Found by** an independent test of the fix for 10.6.

**How it showed.** A query that claimed one job also locked others, which nobody then unlocked. Limits and cursors drew from sequences for rows that were never read.

**Cause.** Sorts that break ties, merged unions, windows, joins, recursions and shared `WITH` queries all read ahead. An outer condition was also carried into a `WITH` query or an `IN` subquery, which then had too few effects.

**Fix.** The finished plan is [made to keep to demand, or is refused](../effects-on-demand.md). That page has the costs.

**Test.** `crates/weir/tests/sessions/effects.rs`.

**Three more.** A shared query ran even if no row reached the subquery that read it, and now has a [gate](../effects-on-demand.md#gates).
An `EXISTS` ignored every `ORDER BY` within it, where PostgreSQL drops only that of a plain query, and sorts all the rows of a subquery.
`DISTINCT ON` with an `ORDER BY` drew for the rows that it dropped, and now computes such items afterwards.
