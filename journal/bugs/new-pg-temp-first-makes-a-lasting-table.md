# With `pg_temp` first on the path, `CREATE TABLE` made a lasting table

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** It went into the next schema, if the session had no temporary table yet.

**Cause.** A schema that does not exist is left off the path.

**Fix.** Such a statement counts as temporary, and so makes the schema.

**Test.** `crates/weir/tests/sessions/temporary.rs`, `a_path_that_begins_with_pg_temp_makes_temporary_tables`.
