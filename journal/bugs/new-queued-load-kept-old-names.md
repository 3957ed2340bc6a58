# A staged `COPY` that had queued behind a rename got `40001`

**Status:** fixed

**How it showed.** The test of histories found it (seed 900310). A block read a view and began a staged `COPY`, while a migration that renamed one of the table's columns was running. The `COPY` succeeded, and the `COMMIT` got `40001`.
Without a list of columns the write was still valid. So it was if the migration put a new table in the place of the old.

**Cause.** A load waits for a migration of its table, and so gives up its place among the writers. But a block then kept its snapshot and its binding. And a `COPY` that was bound again had to find the same names, even if it named no column.

**Fix.** A load that has queued moves its transaction on, and is bound again like a statement that began only then (`worker/session/load.rs`). If its name now means another table, it is declared anew.
A column that it names and that is gone gives `42703`. A block that cannot move on still gets `40001`, as [a writer that is itself waiting](4.6-migration-fails-a-valid-write.md) does.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_load_that_has_queued_behind_a_rename_goes_by_the_new_names`.

**Cost.** Such a block checks its reads once more.
