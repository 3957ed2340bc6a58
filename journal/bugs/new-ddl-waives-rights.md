# Any DDL in a transaction waived the rights that it had lacked before

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** After `BEGIN; CREATE TEMP TABLE x()`, any role could call `setval` on any sequence, which no release allowed. And a cursor gave rows after their `REVOKE`, as in 0.2.

**Cause.** [12.9's fix](12.9-revoke-misses-open-transaction.md) checked by the latest grants only the needs that were met at the snapshot. It took the others for the transaction's own grants, and counted on the binder to have checked them. `setval` and an older cursor do not come that way.

**Fix.** `Session::authorize` checks every need in [the transaction's own catalog, with the latest rights](new-old-catalog-keeps-memberships.md).

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_change_of_the_schema_gives_its_transaction_no_right_that_it_has_not_granted`.
