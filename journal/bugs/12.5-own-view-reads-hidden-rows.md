# 12.5 Through a view of its own, a reader learned the rows that a granted view hides

**Status:** fixed

**Found by** an independent test of the guards.

**How it showed.** A reader joined the granted view to its own list of guesses, with a cast that fails on each. As a query that was safe. In a view, the list met the hidden rows too, and the error named their values.

**Cause.** The binder raised no barrier in a definition, from the days when only a superuser could make a view. The planner likewise raised none between two materialized views.

**Fix.** The binder always raises them. When the planner writes out a materialized view, it raises those around materialized views too, or lowers all if one role owns every view involved. So a change of owner needs no new binding.

**Test.** `crates/weir/tests/security.rs`, `a_view_of_its_own_shows_a_reader_no_row_that_a_granted_view_hides`.

**Cost.** A materialized view that joins another owner's view to something that can fail may get a slower plan. A view that 0.2 stored over a plain view gets its barrier [at the upgrade](new-upgraded-views-keep-wrong-plans.md).
