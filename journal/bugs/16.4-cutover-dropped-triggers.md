# A cutover dropped triggers and row policies with only a warning

**Status:** fixed

**Found by** an independent test of release 0.3.

**How it showed.** A count that a trigger had kept stood still, and a reader saw other roles' rows.

**Cause.** They were listed, but had no kind of loss, as a plain index has none.

**Fix.** Triggers, rules and policies each have a word in `weir.cutover_without`. Row security with no policy hides every row, and was not even listed. What is disabled has no effect, and still takes only a warning. Enabling it now changes the version that is read while a table is locked, or the last record would have passed for current.

**Test.** `it_is_refused_for_triggers_policies_and_rules_until_each_kind_is_named` and `what_is_disabled_is_no_loss_until_it_is_enabled` in `crates/weir/tests/upstream/cutover.rs`.
