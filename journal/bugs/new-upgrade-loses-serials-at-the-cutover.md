# After an upgrade, a cutover without the upstream kept no serial

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** A follower of 0.2 lost its upstream and was upgraded. The cutover was refused for every serial and identity.

**Cause.** 0.2 did not record whether a column shows the values of its sequence, and that was read as no.

**Fix.** For such a record it is worked out from the column's default or identity.

**Cost.** None.

**Test.** `crates/upstream/src/catalog/dependents.rs`: `the_serials_and_identities_that_release_0_2_recorded_are_legible`.
