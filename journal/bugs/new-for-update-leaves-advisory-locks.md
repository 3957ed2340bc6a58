# `FOR UPDATE` took advisory locks for rows that were never read

**Status:** fixed

**Found by** an independent test of the fixes of SQL.

**How it showed.** `SELECT * FROM (SELECT pg_try_advisory_lock(id) l FROM jobs FOR UPDATE) x WHERE l LIMIT 1` locked every job. So did a cursor over such a query, and a driver's fetch of its first rows.

**Cause.** A query that locks rows is a step of its statement, and is run to its end first. Only shared `WITH` queries were checked for a reader that reads them all.

**Fix.** One check covers both (`sql/src/bind/chain/full_reads.rs`). A limit that has been copied into the step counts as reading it all. A cursor or a portal must be sure to get all the rows in its first fetch.

**Cost.** The rest get `0A000`, even if their client would have gone on to fetch every row. To run them row by row would need a locking step that can be suspended.

**Test.** `a_query_that_locks_rows_takes_advisory_locks_only_for_those_that_are_read` in `crates/weir/tests/sessions/effects.rs`.
