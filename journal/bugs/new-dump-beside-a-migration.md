# A dump had the old schema and a migration's new rows

**Status:** fixed

**Found by** an independent test of the operator's tools. `pg_dump` started while a migration was open, and succeeded. The values that the migration moved to a new table or column were nowhere in the dump.

**Cause.** `pg_dump` lists the tables and then locks them. `LOCK TABLE` moved its snapshot past the migration, while the system tables went on showing what it had listed.

**Fix.** `LOCK TABLE` leaves the snapshot of a `READ ONLY` transaction alone, as in PostgreSQL, except at `READ COMMITTED`.

**Cost.** None.

**Test.** `a_dump_that_waits_for_a_migration_keeps_the_rows_of_the_schema_that_it_saw` in `crates/weir/tests/migrations/locks.rs`.
