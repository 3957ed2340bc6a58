# A view of whole rows stops its followed table at `ADD COLUMN`

**Status:** open

**Found by** an independent test of following.

**How it shows.** A view has `to_jsonb(t)`, and the upstream adds a column to `t`. The table stops with a clear reason, until that view is dropped. Nothing is lost or wrong.

**Cause.** Weir refuses to add a column beneath such a view, on any table (`check_whole_rows` in `crates/sql/src/ddl/alter.rs`).

**To try.** Replace the view in the same migration. Not attempted.

**Expected failure.** `tests/known-bugs/whole_row_view_stops_its_table.py`.
