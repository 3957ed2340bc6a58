# Two gates waited for each other, and a `SELECT` killed its worker

**Status:** fixed

**Found by** an independent test of the fixes of SQL.

**How it showed.** A `WITH` query with an effect read another, and was itself read only for rows of that other. The worker's stack overflowed.

**Cause.** A step took over its reader's [gate](../effects-on-demand.md#gates), which asked about that very step. The scheduler then went round the circle for ever.

**Fix.** A gate that would close a circle gets `0A000`. No other edge is added to the order of the steps.

**Test.** `no_gate_waits_for_its_own_step_and_one_new_id_is_not_refused` in `crates/weir/tests/sessions/effects.rs`.
