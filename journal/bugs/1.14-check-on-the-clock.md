# 1.14 A backup with a `CHECK` on the clock could not be restored

**Status:** fixed

**How it showed.** With `CHECK (expires > now())` the backup succeeded, and its restore failed once a row had expired.

**Cause.** The rows were loaded into tables that had all their checks.

**Fix.** A check that reads the clock or is volatile is added by the last step, without a look at the rows: they passed it when they were written.

**Test.** `crates/weir/tests/backups.rs`: `rows_that_a_check_on_the_clock_would_now_refuse_are_restored`.
