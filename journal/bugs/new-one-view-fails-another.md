# A row that failed one view's expression failed another view

**Status:** fixed

**Found by** an independent test of views.

**How it showed.** Two views grouped by `coalesce(parent, id)`. One also took the maximum of `likes / views`. A row with no views made reads of the other, which only counts, fail with the private code `XXW01`. So did plain queries that it served.

**Cause.** Both views' upqueries read one computed index, where such a row is recorded as a failure. A read has a plain plan to fall back on only if its materializations can be unfit. That was judged by their own expressions alone.

**Fix.** `Catalog::can_be_unfit` also counts the computed indexes of the tables beneath, if the materialization has an expression that could be looked up in one.

**Cost.** Such reads are planned twice. A key with a failing row is computed from its table.

**Test.** `a_row_that_fails_one_view_does_not_fail_another_that_shares_its_index` in `crates/weir/tests/partial_state.rs`.
