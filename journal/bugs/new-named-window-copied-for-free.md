# A named window was copied for each use, at no charge

**Status:** fixed

**How it showed.** 200 calls over one window with a long literal took a worker past `--memory`, and could not be cancelled. So could windows that are defined by it. It needs no grant.

**Cause.** Each use copies the window's syntax tree and binds it again, outside the budget for what a statement may copy.

**Fix.** Each copy is charged by its size, and so is the search for its name.

**Test.** `crates/weir/tests/limits.rs`: `a_named_window_is_paid_for_wherever_it_is_used`.

**Cost.** A statement whose uses of named windows come to a megabyte gets `54001`.
