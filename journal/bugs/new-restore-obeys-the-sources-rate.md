# A restore is held to its source's `max_backfill_rate`

**Status:** open

**Found by** an independent test of the operator's tools.

**How it showed.** The backup of a cluster with a low `weir.max_backfill_rate` was restored at that rate, though the new cluster had no clients to spare.

**Cause.** The settings were restored before the last step, which builds what views need and checks foreign keys.

**A fix that was undone.** The command restored that one setting after the last step. But if it dies in that step, the cluster finishes alone, and the setting was then silently lost. An independent test found that.

**To try.** Have backfills ignore the rate while the restore's marker exists. Until then, `ALTER SYSTEM RESET weir.max_backfill_rate` before the backup avoids the wait.

**Test.** `tests/known-bugs/restore_obeys_the_sources_rate.py`, which is expected to fail.
