# A unique constraint that was dropped and added again voided the locks on its keys

**Status:** fixed

**Found by** an independent record of requests. At `READ COMMITTED` an orphan committed, two transactions held one key, and a deferred duplicate outlived the deferral.

**Cause.** Two catalogs were compared by the names and columns of their constraints, so this change took no lock. But keys are locked by their index, which was new.

**Fix.** The comparison includes the index's storage, for foreign keys too (`plan/src/relations.rs`).

**Test.** `a_constraint_that_is_made_again_waits_for_the_holders_of_its_keys` in `crates/weir/tests/sessions/locks/rows.rs`.
