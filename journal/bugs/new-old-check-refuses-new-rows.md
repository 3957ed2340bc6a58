# After an upgrade, `CHECK (y = log10(x))` refused rows

**Status:** fixed

**Found by** a reading of the fix that rounds `log10` correctly.

**How it showed.** `INSERT ... SELECT n, log10(n)` got `23514` for some `n`, in a table that 0.2 had made. Its backup did restore, since that keeps the check's bound form.

**Cause.** The statement used the correctly rounded function, and the check the C library's.

**Fix.** The values that a statement writes to such a table use the C library too. That takes a check which compares two columns through such a function.
At first any such call switched the whole statement, so that its `WHERE` chose other rows than a `SELECT`.

**Cost.** Those statements can differ between unlike hosts, as the check itself can, until the check is made anew. The column must be computed again in between, which the changelog says.

**Test.** `what_release_0_2_has_computed_by_the_c_library_goes_on_working` in `crates/weir/tests/upgrades/stopped.rs`.

At first only a plain comparison counted as such a tie, so a check by `IS NOT DISTINCT FROM`, `= ANY` or `NULLIF` still refused right rows. Now any condition does that reads two columns and calls such a function.
