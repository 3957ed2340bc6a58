# An unnamed statement that was prepared again could mean something else

**Status:** fixed

**How it showed.** An independent audit of [that fix](new-counting-held-up-ordinary-clients.md), on a worker with no room for unnamed statements.
After `SET TimeZone`, a literal time was right at the first use of its statement, and nine hours off at the second. And a `DELETE` from a table whose name ends in a no-break space emptied the table without it.

**Cause.** The statement that was made again noted the session's zone, and not that of its literals. And a statement's text was trimmed of all that Unicode calls a space, though most of those are letters in SQL. A migration that the cluster takes over is parsed from that text too.

**Fix.** It keeps the zone of its literals (`worker/src/statement.rs`). Only what the scanner skips is trimmed (`sql/src/parse.rs`).

**Test.** `crates/weir/tests/sessions/crowding.rs`: `an_unnamed_statement_means_the_same_however_often_it_is_prepared_again`, and the test in `crates/sql/src/parse.rs`.

**Cost.** None.
