# Reads got the internal error `XXW01` from an index that was too costly to compute

**Status:** partly fixed

**Found by** an independent test of views.

**How it showed.** A view was keyed by `coalesce(parent, id)`, and filtered by a list of 3,000 ids. After one `INSERT` of 40,000 rows, cold keys failed until the index was [rebuilt](new-costly-index-stops-every-table.md). With 300,000 ids they failed for good.

**Cause.** The store may give up on any expression but a bare column. The planner kept a plan without the index only for expressions that can raise an error.

**Fix.** Both go by `StoredJoin::can_be_too_costly`.

**Cost.** Such statements are planned twice. The second plan gets no index of its own, so it may scan.

**Open.** A statement with a volatile function cannot be run again, and still gets the error. To plan those without the index made each of them scan its table, 40 times as long at 100,000 rows, and was undone. The expected failure is `tests/known-bugs/costly_index_fails_a_volatile_read.py`.

**Test.** `a_row_that_is_too_costly_to_index_is_read_from_its_table` in `crates/weir/tests/partial_state.rs`.
