# `DROP INDEX` silently removed a `UNIQUE` constraint

**Status:** fixed

**How it showed.** `DROP INDEX users_email_key` succeeded, and the table then took duplicates. PostgreSQL refuses it with `2BP01`, even under `CASCADE`.

**Cause.** Only the index of a primary key, and one that Weir made for itself, counted as required by something else.

**Fix.** So does the index of any constraint (`sql/src/ddl/drop.rs`). `ALTER TABLE ... DROP CONSTRAINT` removes both.

**Test.** The last cases of `crates/exec/tests/exec/scripts/schema.sql`.

**Cost.** None.
