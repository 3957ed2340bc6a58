# After an upgrade, a function could not be replaced by its own text

**Status:** fixed

**Found by** an independent test of the fixes of SQL.

**How it showed.** `CREATE OR REPLACE FUNCTION` got `2BP01` if the body used `^` or `log10` and an index of 0.2 called it.

**Cause.** The index was bound again with the [correctly rounded](../correct-rounding.md) functions, and so seemed to change.

**Fix.** What is bound again keeps the C library's functions if it had them. That also holds for checks, when a function is replaced or a column gets another type.

**Test.** `what_release_0_2_has_computed_by_the_c_library_goes_on_working` in `crates/weir/tests/upgrades/stopped.rs`.
