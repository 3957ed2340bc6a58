# A batch that was run again kept the first run's notices, and hid its `PREPARE`

**Status:** fixed

**How it showed.** In an independent audit. A batch had `DROP TABLE IF EXISTS x`, and a rival created `x`. Its client was told "does not exist, skipping", and the table was dropped.
Another batch failed on its second run, before a `PREPARE` or a `DEALLOCATE`. Its client took that for skipped, though the first run had carried it out.

**Cause.** Notices were not part of the reply that is compared or replaced. And a failure took back all later replies, even of statements that no rollback undoes.

**Fix.** A statement's notices are the start of its reply (`postgres/src/connection.rs`). A run that fails before such a statement leaves the replies as they were, and the batch fails for its conflict (`postgres/src/rerun.rs`).

**Test.** The last two of `crates/weir/tests/sessions/reruns.rs`.

**Cost.** A batch that has been sent a reply whose notices then change gets `57P03`, with no effect. So does the second kind, which would have failed anyway.
