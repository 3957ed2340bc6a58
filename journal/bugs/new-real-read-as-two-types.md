# A block read one value as `1.1` and then as `1.100000023841858`

**Status:** fixed

**How it showed.** In an attack on [another fix](new-prepared-by-a-stale-schema.md). A block read a `real` column, which was then widened to `double precision`. The block wrote that column, and read the first row again with other digits.

**Cause.** The write moved the block on to the new schema. Only a write of such a column counted as relying on its type, so the read did not hold the block back.

**Fix.** To widen a `real` column alters its name and the table's list of columns, as premises (`Premise::of_reading`, in `plan/premise.rs`). A block that has read it keeps the old type. One that comes to it later moves on first.
No other widening changes how a stored value shows.

**Test.** `crates/weir/tests/sessions/bindings.rs`: `a_block_reads_a_column_as_one_type_throughout`.

**Cost.** What a block writes to the column after it has read it as `real` is rounded to that. So it is in PostgreSQL, where the change would have waited.
