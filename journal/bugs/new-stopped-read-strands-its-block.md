# A read that a rebuild had stopped went by the old table, and its block got `40001`

**Status:** fixed

**How it showed.** In an independent audit, with no fault. A block sent `SELECT * FROM t` while another client renamed `t` and made it anew with other columns. The read waited at that migration's gate, and then read the old table.
The block's insert into `t` got `40001` at the commit. Nothing was lost.

**Cause.** A block does not move on for a statement whose columns would change, since its client knows those. But the client of a simple query, or of one that is parsed and run in one go, has been told none yet.

**Fix.** The caller says so (`Prepared::set_columns_open`). The block then moves on, and the statement is bound anew.

**Test.** `crates/weir/tests/sessions/bindings.rs`: `a_block_moves_on_for_a_read_that_was_bound_before_its_table_was_made_anew`.
