# A new foreign key deleted rows for an open transaction, where neither order of the two would have

**Status:** fixed

**How it showed.** A transaction had run `TRUNCATE p` when another added a key to `p` with `ON DELETE CASCADE`. Both committed, and the child table was emptied too,
though either order fails. After `DELETE FROM p` and an insert of one of the same rows, the children of that row stayed, and those of the others went.

**Cause.** A new key's actions are taken at the commit, from the net change to each row. That does not tell a truncation from a delete, and shows nothing of a row that has its key back.

**Fix.** No action is taken if the parent was truncated, or if any of its rows was written again after it gave up its key. The transaction then counts as the earlier of the two,
and gets `23503` if it leaves an orphan.

An independent audit found two more ways. Children that the transaction had read were deleted, if the index that it found them by was dropped: it now remembers the tables that it used on earlier snapshots.
And a cascade took rows that another key would have kept in the statement's turn, as a second one with `RESTRICT`. No action is taken if such a key links a table that it changes to one that the transaction wrote.

**Test.** `crates/weir/tests/migrations/moves.rs`: `a_new_foreign_key_acts_for_an_open_write` and `a_new_foreign_key_does_not_act_if_the_transaction_could_tell_that_it_came_late`.

**Cost.** Such a transaction gets that error even if the row that it wrote twice had no children, or the other key would have let it pass.
