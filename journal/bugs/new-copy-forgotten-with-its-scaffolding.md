# A silent writer's default was lost if what marked a copy was dropped before it committed

**Status:** fixed

**How it showed.** An independent audit paused the worker of an open `INSERT` that had taken a default, moved that column to a new table, and dropped it. As a rule such a writer [gets `40001`](new-default-lost-with-its-column.md).
But it committed, with its value in no table, if the migration had also dropped the new table's foreign key, the column that it had added to the source, or a table through which it had copied.
With its worker well the copy waits for it, and the value is kept.

**Cause.** The copy logs a rival that names a `Novelty`. The writer worked out which novelties it relied on from the latest catalog alone, and so missed one that had come and gone.

**Fix.** A writer is refused if a later rival names a column or a table that its catalog lacked when it wrote, whether or not that is still there (`check_copies`, in `worker/migration/carry.rs`).

**Test.** `crates/weir/tests/migrations/waits.rs`: the first three recipes of `so_is_one_that_a_copy_has_missed_in_a_block_or_into_a_new_table`.
