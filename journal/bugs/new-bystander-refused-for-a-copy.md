# With any worker down, an everyday statement could fail open writers on the others

**Status:** fixed

**How it showed.** An independent audit added a column to a table while one worker was down, and then inserted into an old table from it. An open writer of the first, on a healthy worker, got `40001`. Nothing was lost.

**Cause.** The rival that a [copy](new-default-lost-with-its-column.md) logs for the writers that it may have missed named only a column. So it refused more than the copy would have waited for:
writers that knew the destination table, and those that knew the filled column under another definition.

**Fix.** The premise says what was new to the writer (`Novelty`, in `plan/premise.rs`): a column, a definition or a table, as the copy's successors do.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_copy_that_has_missed_a_worker_refuses_no_writer_that_it_would_not_wait_for`.
