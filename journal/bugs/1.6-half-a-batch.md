# 1.6 A batch that was run again beside `ADD COLUMN` committed half of its statements

**Status:** fixed

**How it showed.** A transfer in one simple query left the balances at 90 and 100, with no error.

**Cause.** The replay of an earlier `SELECT *` failed because its columns had changed. That error was taken for the current
statement's, which alone was tried again, in a transaction that had replayed half of the batch.

**Fix.** A statement that is itself outdated is no longer an error, but `Ran::Outdated`, and every error ends the batch. A
description of rows is now part of the reply that a replay replaces, so the `SELECT *` is bound anew. If its client knows the old
columns, the batch has no effect and gets `57P03`. A replay whose results have grown too large also ends there, where it was
repeated for ever.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `a_batch_that_is_run_again_beside_a_new_column_commits_whole`
