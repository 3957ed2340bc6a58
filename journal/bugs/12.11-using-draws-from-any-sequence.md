# 12.11 `ALTER COLUMN ... USING nextval` used up anyone's sequence

**Status:** fixed

**Found by** an independent test of the guards.

**How it showed.** A role with no grant did that on a temporary table. A default that chose by `current_setting` whether to draw was not checked either.

**Cause.** Only the bound forms of new defaults were searched for sequences.

**Fix.** So are the values of a rewrite, and the names in a default that each session binds anew. `nextval` in a check is refused when that is made.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `no_definition_draws_from_a_sequence_without_the_right`.
