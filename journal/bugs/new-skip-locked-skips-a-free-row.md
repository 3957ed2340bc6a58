# `SKIP LOCKED` passed over a row that nobody had locked

**Status:** fixed

**Found by.** An independent test of the locks left it as a lead. The same statements on PostgreSQL confirmed it.

**How it showed.** At `SERIALIZABLE`, a cursor left out a free row that had been updated since its `DECLARE`, and the transaction committed. So did a plain query, if its transaction could not be refreshed. PostgreSQL gives the new row at `READ COMMITTED`, and otherwise `40001`.

**Cause.** The leader passes over a row that has changed since the request's snapshot. That is right only if the snapshot is as new as the statement, for then the writer held the row during it.

**Fix.** The request names the position at which the statement or `FETCH` began (`begin_skipping`). A row that changed before that is taken. The usual check of the statement's reads then has it run again, or fail.
To refresh before every `FETCH` was rejected: a cursor that has moved gets `40001` at its end if any job has been added.

**Test.** `sessions::locks::needed::skip_locked_passes_over_no_free_row_for_a_change_since_the_snapshot`.

**Cost.** Each such `FETCH` at `SERIALIZABLE` asks the log for its position. A serializable consumer that meets a changed row can get `40001`, as it always does in PostgreSQL.
