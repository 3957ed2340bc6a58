# `weir migrate` sent a large `COPY` twice, and shifted its serial numbers

**Status:** fixed

**Found by** an independent test of the fix of 15.3, which had caused it. That test also found a resumed file that lost a `set_config` which it had run by `EXECUTE`.

**Cause.** The row of the history followed the load, which nothing may. So the load was undone and sent again, and what it drew from sequences stayed drawn.

**Fix.** The row comes first. A transaction whose only change is a `COPY` is recorded from another session, as not done, just before it commits. A file that has prepared a `set_config` is not resumed.

**Cost.** A run that is killed during that commit must be told how it ended. A large `UPDATE` that calls `nextval` is still tried twice, and leaves a gap.

**Test.** `migrate_runs_once_a_change_that_cannot_share_a_transaction` and `migrate_resumes_with_the_session_that_the_file_had_or_not_at_all` in `crates/weir/tests/files.rs`.
