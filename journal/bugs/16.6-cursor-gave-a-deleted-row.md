# A cursor `FOR UPDATE` gave a row that its transaction had deleted

**Status:** fixed

**Found by** an independent test of release 0.3. It had been a documented difference.

**How it showed.** After `DECLARE ... FOR UPDATE` and a `DELETE` of a row that was yet to be fetched, `FETCH` gave that row. So it did after an `UPDATE`, and so did a portal with a limit on its rows. PostgreSQL skips the row.

**Cause.** Such a query [locks and computes all its rows at once](11.18-one-worker-locks-the-queue.md), and nothing looked at them again.

**Fix.** The result keeps the keys that it has locked, and each fetch looks up just the rows that it is about to give among the transaction's writes (`exec/src/locked_rows.rs`). So a write that is rolled back before the fetch does not count.
A locking portal that has been bound and not run now starts before the transaction's next write, as other queries did already.

To refuse every fetch after a write of the table would have been simpler. But fetching a row and then updating it is what such a cursor is for.

**Cost.** The fetch gets `0A000` where the loss of a row would change others: under a limit that was reached, in an `OFFSET`, or beneath an outer query. So it does after a staged write, whose changes the worker does not have.

**Test.** `sessions::locks::cursors` and `sessions::transcripts::a_locking_portal_skips_the_rows_that_its_transaction_has_changed`, on PostgreSQL too.
