# 11.21 `EXPLAIN` made the planner panic after another session's `TRUNCATE`

**Status:** fixed

**Found by** an independent test of migrations.

**How it showed.** The worker's log had a panic, though the client got its plan.

**Cause.** `EXPLAIN` samples the newest snapshot by its transaction's catalog. That snapshot had none of the table's old indexes, and the planner expected one.

**Fix.** The planner gives an error, and `EXPLAIN` shows the plan that needs no samples.

**Test.** `crates/exec/tests/exec/carried.rs`, `a_catalog_from_before_a_truncation_does_not_make_the_planner_panic`.

**Cost.** None.
