# 2.30 One `ALTER TABLE` dropped what it added

**Status:** fixed

**How it showed.** `ADD CONSTRAINT u UNIQUE (email), DROP CONSTRAINT IF EXISTS u` left no constraint. Likewise a column and a default.

**Cause.** The parts ran as they were written.

**Fix.** They run in PostgreSQL's passes: drops, types, new columns, the rest, and last all constraints.

**Test.** `crates/sql/tests/sql/answers/definitions.sql`, against PostgreSQL.
