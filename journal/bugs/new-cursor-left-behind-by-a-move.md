# A transaction saw two states of a table, one through a cursor on a view that it had made

**Status:** fixed

**How it showed.** A block made a view and declared a cursor on it. Another changed the table beneath, and set a default. The block's next insert moved its snapshot on.
The cursor then gave the old rows, a query gave the new ones, and the block committed.

**Cause.** A move counts all that a cursor may read as read. It looked for the cursor's views in the snapshot's catalog, which lacks the transaction's own.

**Fix.** It looks in the catalog that the cursor was bound to.

**Test.** `crates/weir/tests/migrations/moves.rs`: `a_cursor_on_its_own_view_keeps_a_transaction_to_one_state`.
