# A restore was held to its source's `max_backfill_rate`

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The backup of a cluster with a low `weir.max_backfill_rate` was restored at that rate, though the new cluster had no clients to spare.

**Cause.** The settings were restored before the last step, which builds what views need and checks foreign keys.

**Fix.** That one setting is restored after it.

**Cost.** A restore that is killed between the two leaves the rate unset. If the statement fails, the restore prints it.

**Test.** `a_restore_is_not_held_to_the_backfill_rate_that_it_restores` in `crates/weir/tests/backups.rs`.
