# The planner panicked at the latest row of each group, through a view that was older than the column

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** `SELECT * FROM v WHERE id IN (SELECT max(id) FROM t GROUP BY c)` got `XX000` if the plain view `v` was made before `c` was added. A materialized view of that kind, which 0.3 had served, failed every read after the upgrade.

**Cause.** A view reads its table at the width that it had then. The rewrite that tells a row its own group took `c` from that read.

**Fix.** It reads the table at its present width. The only other rewrite that reuses one side's read, `latest.rs`, takes nothing that this side lacks.

**Cost.** None.

**Test.** `every_plan_gives_the_same_rows`, whose tables now gain a column after a view has been made.
