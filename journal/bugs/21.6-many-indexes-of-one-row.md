# 300 indexes of one long row killed every worker

**Status:** fixed

**Found by** an independent test of migrations. Every worker passed three times its memory, and again after each restart.

**Cause.** Indexes that are declared together share their pages, and a page had a copy of the row for each. A merge also held one long entry of each of 128 runs.

**Fix.** A page ends partway through a row and carries the row, from which each replica makes the other entries one at a time. A merge leaves long entries on the disk until their turn.

**Test.** `many_indexes_of_a_long_row_are_built_within_memory`, in `crates/weir/tests/migrations/bulk_work.rs`, and `a_merge_of_long_entries_holds_one_at_a_time` in `crates/store/src/sorter.rs`.

**Cost.** Format 5. During an upgrade, a backfill in which one row has over 5 MiB of entries waits until the format is raised.
