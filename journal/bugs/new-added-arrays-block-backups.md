# Arrays as the defaults of added columns made every backup of a small cluster fail

**Status:** fixed

**How it showed.** An independent audit added columns whose defaults were arrays of 500,000 booleans in all, on a worker of 128 MiB. `weir backup` then got `53200` or `57P03`.

**Cause.** The [limit on a row in memory](new-long-array-not-restored.md) leaves out those defaults. They were limited only by their text and by the schema's size, where an element takes two bytes. In memory it takes 24.

**Fix.** The arrays and documents among a table's added defaults may take 1 MiB in memory (`check_missing_values` in `crates/sql/src/ddl/alter.rs`).

**Test.** `crates/weir/tests/backups.rs`: `added_columns_do_not_take_rows_past_the_memory_that_a_backup_has`.

**Cost.** `ADD COLUMN` gets `54000` beyond about 43,000 elements in a table, whatever the workers' memory. `SET DEFAULT` is not bound by it.
