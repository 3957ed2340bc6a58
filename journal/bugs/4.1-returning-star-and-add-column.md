# 4.1 `INSERT ... RETURNING *` got `0A000` from a concurrent `ADD COLUMN`

**Status:** fixed

**How it showed.** Nearly every write in flight failed, from drivers that send Parse, Bind, Describe, Execute and Sync together.
So did a `DECLARE`, and a read of a view that was being replaced.

**Cause.** The columns were fixed at Parse, though nobody had been told them.

**Fix.** The answer to the Describe is held back until the statement has run, and until then it is bound anew as need be
(`postgres/src/tentative.rs`). Parameters that came as text are read again for their new types. `DECLARE` takes its snapshot
before it binds. A client that has been sent the old columns still gets `0A000`.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `a_statement_that_is_parsed_and_run_in_one_go_follows_a_migration_in_between`
