# 13.3 Rows in a backlog got NULL for a new column's default

**Status:** fixed

**Found by** an independent test of migrations at the upstream.

**How it showed.** While Weir was behind, the upstream added a column with a default, and an index on an expression. Rows that were still on their way
got NULL.

**Cause.** Older changes took the value that Weir's table keeps for older rows. Building the index rewrote the table, which clears that value.

**Fix.** The upstream's own missing value is kept in the table's shape, and older changes take that.

**Cost.** None.

**Test.** `crates/weir/tests/upstream/identity.rs`: `a_backlog_gets_the_default_of_a_later_column_though_an_index_is_built`.
