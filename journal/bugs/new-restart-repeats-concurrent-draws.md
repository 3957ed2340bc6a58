# Values drawn during an uncommitted `RESTART` were drawn again

**Status:** fixed

**Found by.** An independent test of the locks left it as a lead. The same statements on PostgreSQL confirmed it.

**How it showed.** After `BEGIN; ALTER SEQUENCE s RESTART WITH 3`, that transaction drew 3 and 4, and another session drew 3 to 6. After the commit the sequence gave 5 and 6. PostgreSQL has the other session wait.

**Cause.** DDL takes its exclusive locks at the commit, unless it has touched the rows of a table that it changes. Draws did not count. Nor did a column's default, a bare `SELECT nextval` or `setval` lock the sequence.

**Fix.** A draft that restarts a sequence takes its locks at once, and they are firm (`session/src/transaction/ddl.rs`). A write's relations include the sequences of its defaults. A query that draws, and `setval`, take the weak lock by `lock_sequences`. Outside a transaction they give it up again at once, so a draw of a statement that began before the `RESTART` counts as before it. Other changes of a sequence repeat no value, and still lock only at the commit.

**Test.** `sessions::locks::sequences`, which runs on PostgreSQL too.

**Cost.** As in PostgreSQL, draws wait for an open transaction that has restarted their sequence, and `ALTER SEQUENCE` waits for the transactions that have drawn. A commit request names one more relation for each sequence.
