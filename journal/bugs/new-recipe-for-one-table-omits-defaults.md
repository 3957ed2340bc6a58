# The recipe for restoring one table gave NULL for a column that was newer than the backup

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** After `ADD karma int DEFAULT 5`, a row that was brought back by the recipe had NULL where it had had 5. The recipe also failed on identity and generated columns.

**Cause.** Its `LIKE` left the defaults out, and its `INSERT` had `SELECT *`.

**Fix.** The recipe and the command's hint include the defaults. The `INSERT` lists its columns, and overrides identities.

**Cost.** None.

**Test.** `the_recipe_for_one_table_brings_a_deleted_row_back_whole` in `crates/weir/tests/backups/mishaps.rs`, which runs the manual's own commands.
