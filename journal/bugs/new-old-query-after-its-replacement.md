# A transaction can commit what it made of a view's old query after the replacement has returned

**Status:** open

**How it showed.** A block read a view and inserted what it found. `CREATE OR REPLACE` returned, a `strict` read found no row, and a later one found the row that the old query gave.
The rows are serializable among themselves, but no order has a place for the replacement. So it is with an old default, if the writer's worker did not answer the change, or if the writer came later and could not move its snapshot.

**Cause.** A transaction keeps the schema of its snapshot, and is carried over a migration that has read none of its rows.

**Fix.** None. Three promises meet here. To refuse the commit is to fail a valid write. To wait only for those who have written leaves out all who have read the view and will write next, so under load it mends nothing.
To wait for every block that has read the view, as PostgreSQL does, means stopping new readers until they have ended, but a view must serve throughout its replacement.
Left to try: publish in two steps, so that new blocks take the new query at once while the statement returns only when the older ones have ended. Those older writers would still have to come before the new readers.

**Test.** Expected to fail: `tests/known-bugs/old_query_after_its_replacement.py`.
