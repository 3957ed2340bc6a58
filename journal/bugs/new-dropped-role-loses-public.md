# A session whose role was dropped is told that tables do not exist

**Status:** fixed

**How it showed.** An independent audit dropped a role while it had a session. That session's next read of a table in `public` got `42P01`. PostgreSQL 15 gives `42501`.

**Cause.** A role that was gone lacked even what `PUBLIC` has, so the schema dropped out of its search path.

**Test.** `crates/weir/tests/security.rs` reads a table after `DROP ROLE`. `make audit` names it as promise 30.
