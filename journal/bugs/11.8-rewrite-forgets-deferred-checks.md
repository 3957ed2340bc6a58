# A rewrite forgot its transaction's deferred checks

**Status:** fixed

**Found by** an independent test of migrations. An orphan committed under a deferred key that was `NOT VALID`, or had once had its triggers disabled, if the transaction then rewrote either table.

**Cause.** Waiting checks are filed under the ids of the table and the index, and a rewrite changes both. Valid keys hid that by being checked in full at the rewrite, which was too early for a parent that came later in the transaction.
A new key also counted as inherited from a twin whose checks had been skipped.

**Fix.** The waiting checks pass to the new keys (`Transaction::carry_deferred`). Where the rewrite changes the key's values, they are made before it. Nothing is inherited from a key that has skipped checks.

**Cost.** None.

**Test.** `deferred_checks_outlast_a_rewrite_of_either_table` in `crates/weir/tests/migrations/rewrites.rs`.
