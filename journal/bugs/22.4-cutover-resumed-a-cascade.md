# A cutover switched on a cascade that the upstream had suspended

**Status:** fixed

**Found by** an independent test of the cutover. After `DISABLE TRIGGER ALL`, a `DELETE` removed rows that the upstream kept.

**Cause.** The state of a constraint's own triggers was never read.

**Fix.** Any such trigger that is off refuses the cutover as `constraints`. Carrying the state over was rejected: PostgreSQL can disable one trigger of four, or one partition's, and Weir cannot.

**Cost.** Such a cutover takes one more step.

**Test.** `a_cutover_is_refused_while_a_foreign_key_is_suspended` in `crates/weir/tests/upstream/inventory.rs`.
