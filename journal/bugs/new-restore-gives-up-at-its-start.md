# A restore gave up at a `57P03` in its first queries

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `weir restore` failed at once if the cluster was recovering as it began, though it waits in every later step.

**Cause.** Its connections and its first two queries did not go through `Patience`.

**Fix.** They do.

**Test.** `a_restore_waits_for_a_cluster_that_cannot_answer_its_first_queries` in `crates/weir/tests/backups.rs`.
