# A block that made a table or a column could write rows of any size there

**Status:** fixed

**How it showed.** An independent audit sent `CREATE TABLE` and an `INSERT` in one transaction, and `ADD COLUMN` with an `UPDATE`. Both committed a row that gets `54000` by itself,
since the smallest worker might not [restore](new-long-array-not-restored.md) or [serve](new-large-row-passes-small-worker.md) it.

**Cause.** Both limits on a row went by the published catalog. They skipped a table that it lacked, and did not count a column that it lacked.

**Fix.** They go by the transaction's own catalog (`Committing::prepare` in `crates/worker/src/migration/carry.rs`).

**Test.** `crates/weir/tests/memory.rs`: `the_limits_on_a_row_bind_a_block_that_makes_its_table_or_its_column`.

**Cost.** Such a block gets `54000` at its commit. So does one that copies a column of over half the limit, as it already did in two transactions.
