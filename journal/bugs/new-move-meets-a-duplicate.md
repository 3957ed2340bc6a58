# A block could move on to a snapshot where its rows broke a key

**Status:** fixed

**How it showed.** An independent audit found it by reading, and it needs no fault. A block inserted a row, a unique key was added, and a rival gave another row the same value. The block moved on, saw both rows,
changed one by an upsert, deleted the other and committed. The key holds and nothing is lost, but no serial order gives that. A foreign key could be seen with an orphan in the same way.

**Cause.** It is what [an earlier fix](new-rollback-brings-back-a-duplicate.md) had left. A move checked the block's rows before it redid their updates on the rival's newer versions.
And it checked only the constraints that were new since the last move, though the block's reads do not cover the keys that an earlier move had checked.

**Fix.** The check redoes the updates first, and takes in every key that one of the block's snapshots lacked (`Workspace::misfit`). If it fails, the block stays on its snapshot.

**Test.** `crates/weir/tests/migrations/order.rs`: `nor_past_a_key_that_its_rows_would_break_once_an_update_is_redone` and `nor_to_where_a_rival_has_broken_a_key_that_it_had_moved_past`.

**Cost.** A block that has moved past a new key looks its rows up again at each later move.
