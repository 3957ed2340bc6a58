# A cutover whose migrations were cancelled went on without its keys

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** After `weir_cancel_migration`, `DROP SUBSCRIPTION` succeeded with only warnings, and a unique column took duplicates.

**Cause.** It took nearly any error for a sign that the rows break the rule.

**Fix.** A step that was cancelled, or lacked memory, room or a lock, is run again.

**Cost.** A cutover that has no room for a unique index does not end until it has. `weir_subscriptions` shows the error.

**Test.** `a_cutover_whose_migration_is_cancelled_runs_it_again` in `crates/weir/tests/upstream/cutover.rs`.
