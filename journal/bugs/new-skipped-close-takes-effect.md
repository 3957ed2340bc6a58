# A Close that its client took for skipped had closed its statement

**Status:** fixed

**How it showed.** A batch closed a prepared statement, conflicted, and was run again. An earlier statement then failed, so the client got that error and no CloseComplete. Its next use of the statement got `26000`. PostgreSQL keeps the statement.

**Cause.** The replies after the error were taken back, and so were the Parses among them, but not the Closes.

**Fix.** The batch's transcript keeps a closed statement, and puts it back (`fail_at` in `crates/postgres/src/rerun.rs`).

**Test.** `crates/weir/tests/sessions/reruns.rs`: `a_close_that_its_client_takes_for_skipped_has_no_effect`.

**Cost.** A statement that is closed in the middle of a batch keeps its memory until the batch ends.
