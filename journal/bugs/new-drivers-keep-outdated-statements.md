# After `ADD COLUMN`, asyncpg got `0A000` for as long as its connection lasted

**Status:** fixed

**How it showed.** Beside migrations, every run of a cached `UPDATE ... RETURNING *` failed. With PostgreSQL the driver prepares it
again by itself.

**Cause.** Drivers tell "cached plan must not change result type" from any other `0A000` by the error's field for the routine that
raised it. Weir sent no such field.

**Fix.** That error names the routine that PostgreSQL names.

**Test.** `crates/weir/tests/migrations/commits.rs`: `a_driver_can_tell_that_it_must_prepare_a_statement_again`.
