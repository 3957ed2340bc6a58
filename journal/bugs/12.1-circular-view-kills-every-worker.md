# 12.1 A view that used itself killed every worker, and again after each restart

**Status:** fixed

**Found by** an independent test of the guards.

**How it showed.** `CREATE OR REPLACE FUNCTION` had a function read a view that called it. Each statement that would mend that overflowed the stack. One that was waiting in the log did so on each worker in turn.

**Cause.** Only `CREATE OR REPLACE VIEW` looked for a circle, and the search for dependent views was recursive.

**Fix.** [Each new catalog is checked as a whole](../checking-catalogs.md). The search has no recursion. A circle that 0.2 has stored gives its readers `42P17`, and can be dropped, replaced and restored. A panic in a change of the schema fails it once, with `XX000`.

**Test.** `crates/sql/tests/sql/integrity.rs`, `a_function_cannot_make_a_view_use_itself` and `an_old_circle_of_views_is_refused_to_readers_and_can_be_mended`.

**Cost.** Each DDL statement, and each commit of DDL, goes through the catalog once more.
