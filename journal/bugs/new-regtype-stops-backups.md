# One `regtype` value stopped every backup

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** After `CREATE TABLE kinds AS SELECT pg_typeof(ROW(1))`, a backup failed its own check.

**Cause.** Text input refuses the oid of a type that only PostgreSQL has a name for. `pg_typeof` and binary input do not.

**Fix.** A restore takes any oid.

**Test.** `a_regtype_that_has_no_name_here_is_restored` in `crates/weir/tests/backups.rs`.

**Cost.** None. Such a value is still shown as a number, and a `pg_dump` of it loads only into PostgreSQL.
