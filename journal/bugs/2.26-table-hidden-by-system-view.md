# 2.26 A table named like a system view was written, but never read

**Status:** fixed

**How it showed.** Rows inserted into a table `weir_migrations` read as none, and `DELETE ... WHERE id NOT IN (SELECT id ...)` of it deleted them all.

**Cause.** Reads looked among the system tables first, and writes and DDL never did.

**Fix.** A name means one relation to every statement. A user's relation hides a `weir_` table, which is still there as `pg_catalog.weir_...`, and the commands now say so.
A `pg_` catalog hides a user's relation, as in PostgreSQL, so a write or DDL by the bare name is refused.

**Test.** `crates/sql/tests/sql/answers/definitions.sql`; `crates/sql/tests/sql/definitions.rs`: `a_catalog_hides_a_table_of_its_name_from_writes_as_from_reads`.
