# A resumed `weir migrate` deleted a real table's rows

**Status:** fixed

**Found by** an independent test of the operator's tools. The second run skipped `CREATE TEMP TABLE orders`, so its `DELETE FROM orders` found the real table. A file with `SET ROLE` failed, and so did one whose `PREPARE` a later statement had outdated.

**Cause.** Temporary objects counted as lasting changes. Every `PREPARE` was repeated, and the history was written as the file's role.

**Fix.** `migrate/session.rs` works out what the rest of the file needs. It repeats settings and the prepared statements that are still named, and refuses if a temporary object or a computed setting is needed. The history is written as the role that logged in.

**Cost.** The test is of names, so a file that has such a name for something else is refused too.

**Test.** `migrate_resumes_with_the_session_that_the_file_had_or_not_at_all` in `crates/weir/tests/files.rs`.
