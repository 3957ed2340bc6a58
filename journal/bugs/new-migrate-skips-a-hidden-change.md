# `weir migrate` can skip a query that changes something

**Status:** fixed

**Found by** an independent test of the operator's tools. `001/up.sql` is `SELECT draw_a();`, and `002/up.sql` is `SELECT draw_b(); SELECT draw_a();`. Each function draws from a sequence. For the second file, `weir migrate` prints both queries as run, and runs neither.

**Cause.** The checksum of a query that proves to be a change leaves out the queries before it (`migrate/checksums.rs`), so the first file's row matches at the second statement. The runner then takes the first as done, though it has no row.

**Fix.** Each row of the history also has fingerprints of the queries that ran since the row before. If a file differs from what has run, each query that it has gained there is tried as read-only, in a session of its own (`migrate/trial.rs`).
One that does more than read makes the file count as edited, or as another. That also covers a query that was put into a transaction with other changes.

**Cost.** A file is refused if such a new query fails, as when its table has been dropped since.

**Test.** `migrate_passes_over_no_query_that_draws_from_a_sequence_and_has_not_run` in `crates/weir/tests/files.rs`.
