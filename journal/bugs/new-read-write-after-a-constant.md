# A read-only block could be made writable after `SELECT 1`

**Status:** fixed

**How it showed.** `BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE` succeeded. PostgreSQL gives `25001`.

**Cause.** The test was whether the block had a snapshot, and a query that names no relation takes none.

**Fix.** Any query counts.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, among the statements on transactions that are compared with PostgreSQL.
