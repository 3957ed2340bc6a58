# 10.3 A view's `min` or `max` was wrong for a group with NULL in a unique key

**Status:** fixed

**Found by** an independent test of partial state.

**How it showed.** Stories had `UNIQUE (forum, pin)`, and most had no pin. When the best of those was deleted, a view that grouped by both columns gave a maximum far below the true one, and kept it.

**Cause.** Routes took the whole key of a unique index to have one row at most, though any number of rows can share a key with a NULL. So no index in the order of the score was built, and the next maximum was the best of 16 arbitrary rows.

**Fix.** A unique index stands in for an ordered one only if no column of its key can be NULL (`Access::is_always_single`). And the lookup no longer trusts the choice of index (`crates/dataflow/src/upquery/extremes.rs`).
It believes a head only if the head is complete, or the index has the column in order. Otherwise it computes the group. So a view from 0.2, which lacks the index, is right too.

**Cost.** Such a view has one more index. Without it, losing an extreme costs the rows of its group.

**Test.** The operators' random model (`crates/dataflow/src/operators/tests`) took each next extreme from its own truth, and so could not see this. It now asks the real upquery, of a store that gives two rows at a time, and has a table with a nullable unique key.
`every_kept_key_is_exact_at_every_position` fails without the fix, and with the planted bug `TrustUnsortedHead`.
