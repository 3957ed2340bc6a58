# 12.21 `DECLARE`, `FETCH` and `DEALLOCATE ALL` failed in batches

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** They got `25P01` and `34000`, and the unnamed statement was lost.

**Cause.** `DECLARE` asked for a `BEGIN`, a `FETCH` took its columns when it was parsed, and `DEALLOCATE ALL` spared nothing.

**Fix.** Any transaction will do, a `FETCH` takes its columns at each Bind, and the unnamed statement stays.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `cursors_and_the_unnamed_statement_work_in_batches`.
