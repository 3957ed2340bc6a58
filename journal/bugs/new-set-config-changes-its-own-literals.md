# `set_config` changed the literals and names of its own statement

**Status:** fixed

**Found by** an independent test of the fixes of SQL.

**How it showed.** In `SELECT set_config('timezone', ...), set_config('a.b', timestamptz '2020-01-01'::text, ...)` the literal was read in the new zone. After a new `search_path`, `nextval('s')` could draw from another sequence.

**Cause.** Each call's arguments are bound after the call before it, so that they see its setting. PostgreSQL has by then read all the literals, and looked up all the names.

**Fix.** They are bound with the statement's first zone for their literals. If the new path gives a name another meaning, the statement gets `0A000`.

**Cost.** `to_regclass` after a new path is refused too, though PostgreSQL would go by that path.

**Test.** `set_config_changes_no_literal_or_name_of_its_own_statement` in `crates/weir/tests/sessions/effects.rs`.
