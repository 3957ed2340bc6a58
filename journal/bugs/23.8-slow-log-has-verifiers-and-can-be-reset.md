# A restore put password verifiers in the slow log, and a role could turn its own slow log off

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** The last call of a restore has the roles as its argument, and the slow log printed 8 KiB of it. And `ALTER ROLE app RESET ALL`, by `app`, removed the `log_min_duration_statement` that a superuser had stored for it.

**Cause.** The function that cuts a statement before its secrets did not know the two calls of a restore. Only a statement that gave a value was tested for the right to that setting.

**Fix.** The log and `pg_stat_activity` cut those calls after their names. `RESET` of that setting needs a superuser, and `RESET ALL` by another role keeps it, as in PostgreSQL.

**Cost.** None.

**Test.** `no_spelling_of_a_password_is_shown` in `crates/sql/src/secrets.rs`, and the test of the slow log in `crates/weir/tests/watching/monitoring.rs`.
