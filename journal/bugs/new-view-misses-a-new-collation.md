# A view that was built beside a change of collation kept the old one

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** Both statements succeeded, and the view then differed from its query.

**Cause.** Two migrations were taken to be independent if no column's type differed. A collation is not part of the type.

**Fix.** A change of a column's collation or domain waits for the migrations that use the table.

**Test.** `crates/weir/tests/migrations/main.rs`, `a_change_of_collation_waits_for_a_view_that_is_being_built`.

**Cost.** That wait.
