# A block moved on when it need not have, and then missed a view or lost a conflict

**Status:** fixed

**How it showed.** In an attack on [another fix](new-old-query-after-its-replacement.md), which had caused both faults.

1. A block had read a table. A migration dropped a view, added a column to that table, and made the view again. The block then got `42P01` for the view, which both its snapshot and the latest schema had.
2. A writer had a savepoint and an open cursor. The default of a table that it never used was changed. Its `COMMIT` then got `40001`, because of a row that the cursor could not have returned.

**Cause.** The first block judged its statement by the latest schema, but was stranded and got only as far as its waypoint, between the drop and the new view.
The second moved on in case a statement would fail. A move counts all of an open cursor's tables as read.

**Fix.** A stranded block judges by its waypoint whether a statement is outdated and still makes sense (`keep_up`, in `session/transaction/moves.rs`). A writer with an open cursor does not move on as a precaution.

**Test.** `crates/weir/tests/migrations/order.rs`: `a_reader_does_not_move_to_a_waypoint_that_lacks_what_it_reads` and `a_writer_with_an_open_cursor_does_not_move_on_merely_in_case_of_an_error`.

**Cost.** If a statement of that writer does fail, and it goes on to use the replaced query or default, it gets `40001`. A stranded block compares two catalogs for each statement that the latest schema outdates.
A block that has had a reason to move to its waypoint still finds the schema as it was there. So it would in PostgreSQL, where the migration that stranded it would be waiting.
