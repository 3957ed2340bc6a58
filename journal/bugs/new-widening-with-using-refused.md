# The widening that Django and Knex send was refused

**Status:** fixed

**How it showed.** `ALTER TABLE t ALTER COLUMN n TYPE bigint USING n::bigint` got `0A000`, though the same statement without `USING` works. Both tools spell a change of type that way.

**Cause.** Any `USING` was taken to call for a rewrite of the rows.

**Fix.** A `USING` that is the column itself, perhaps cast to its new type, says only what a widening does anyway, and is accepted (`sql/src/ddl/widen.rs`). Any other is still refused.

**Test.** `crates/sql/tests/sql/answers/definitions.sql`, against PostgreSQL, and `a_widening_takes_no_using_that_could_change_a_value`. The series of migrations in `make test-drivers` has both spellings.

**Cost.** None.
