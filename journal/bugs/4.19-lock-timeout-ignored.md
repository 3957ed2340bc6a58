# 4.19 `lock_timeout` was accepted and ignored

**Status:** fixed

**How it showed.** `ALTER TABLE` waited without end for another client's open load.

**Cause.** Nothing read the setting.

**Fix.** A wait for another client's migration, load or open transaction goes through `Guard::wait`, and ends with `55P03`.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_wait_holds_up_nobody_else_and_can_be_stopped` and `a_load_queues_behind_a_change_that_waits_for_another`.
