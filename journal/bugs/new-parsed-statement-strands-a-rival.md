# A block got `40001` if a rival migration came between a statement's Parse and its run

**Status:** fixed

**How it showed.** The test of histories found it (seed 911099). A block had inserted into one table. A migration read that table, and added a column to another.
The block's `UPDATE ... RETURNING *` of the other was parsed just before that, and its `COMMIT` got `40001`.
Seed 922671 showed the same for a plain read of a view that the migration had given other columns.

**Cause.** A block moves on past a migration even if that changes a statement's columns, when it could not commit otherwise. That went by what the statement writes, and not by what the block had written before.

**Fix.** Both count (`Drift::refuses`, in `worker/migration/drift.rs`). The statement is then bound anew.

**Test.** `crates/weir/tests/sessions/bindings.rs`: `a_writer_of_what_a_migration_has_read_takes_its_new_columns_though_it_was_parsed_before`.

**Cost.** If the statement was prepared earlier, it gets `0A000` as in PostgreSQL, in place of the `40001` at the commit.
