# A view of whole rows stops its followed table at `ADD COLUMN`

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** A view had `to_jsonb(t)`, and the upstream added a column to `t`. The table stopped with a clear reason, until that view was dropped. Nothing was lost or wrong.

**Cause.** Weir refuses to add a column beneath such a view, on any table (`check_whole_rows` in `crates/sql/src/ddl/alter.rs`).

**Fix.** On a followed table the same change binds the view again, with the new column (`crates/sql/src/bind/whole_rows.rs`). It first proves that nothing else in the view comes to mean something new by that.

**Cost.** A view whose `*` or names would take up the column too still stops the table. So does a rename or a drop of a column, as with any change that Weir [refuses beneath a view](../../docs/sql.md).

**Test.** `the_whole_rows_of_a_view_get_a_new_column_unless_it_would_mean_something_else_there` in `crates/weir/tests/upstream/schema.rs`.
