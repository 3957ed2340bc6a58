# `weir migrate` ran a `SELECT` of a function again, although it changed a sequence

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** If such a `SELECT` followed a file's last recorded change, each run of the file moved the sequence. So did a `SELECT` of a view that calls `nextval`, and a cursor.

**Cause.** It told a read by its words.

**Fix.** The server decides (`crates/weir/src/migrate/runner.rs`). In a transaction that has no other change, a query is first tried as read-only. If that is refused, it runs as a change and gets a row of the history.
To record every query would have been simpler, but then no read of a file could be edited.

**Cost.** Two more round trips for such a query. A lone `SELECT ... FOR UPDATE` now counts as a change.

A resumed file whose last queries needed a temporary table that had gone still skipped them. That was fixed as [16.5](16.5-resumed-migrate-skipped-queries.md).

**Test.** `migrate_runs_once_a_query_whose_function_or_view_draws_from_a_sequence` in `crates/weir/tests/files.rs`.
