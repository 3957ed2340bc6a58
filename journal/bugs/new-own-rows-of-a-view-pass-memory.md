# A transaction's read of a view over its own rows took its worker to four times `--memory`

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** It had inserted 150 KB, and the view computed a wide value of each row.

**Cause.** The upquery computed all the transaction's rows of the table, with no lease, and only then kept those of its key.

**Fix.** Each row is tested as it is computed, and those that are kept are charged.

**Test.** `crates/weir/tests/memory.rs`, `small_rows_with_wide_entries_in_a_computed_index_stay_within_memory`.
