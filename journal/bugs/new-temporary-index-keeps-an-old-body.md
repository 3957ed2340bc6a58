# A temporary table's unique index went on by a function's old body

**Status:** fixed

**Found by** an independent test of the fix of 12.17, which had caused it.

**How it showed.** Another session replaced the function in the index's `WHERE`. The table then took duplicates, and so did a lasting table that was made `LIKE` it.

**Cause.** Such an index was neither bound again nor invalidated.

**Fix.** It is invalidated if its condition changes, as a generated column is. `LIKE` copies nothing that has been invalidated.

**Test.** `an_index_does_not_go_on_by_a_body_that_another_session_has_replaced` in `crates/weir/tests/sessions/temporary.rs`.

**Cost.** Writes get `55000` until the unique index is dropped.
