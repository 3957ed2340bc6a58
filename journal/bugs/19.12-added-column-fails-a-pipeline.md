# `ADD COLUMN` failed a valid insert of a pipeline

**Status:** fixed

**Found by** an independent test of batches. A pipeline fetched `SELECT *`, a column was added, and its next insert got `40001`.

**Cause.** A batch locked no relation before its first write, and relied on being run again. That fails once a reply has been sent.

**Fix.** It locks the relations that it has read before it sends replies that its client has asked for.

**Cost.** A migration waits for such a batch, as it does for a block. The lock takes no round trip. It is taken only if it is free, since a lone read never waits: a first form of the fix did wait, which an independent test found. So a batch whose read falls within a migration's own lock can still get `40001`.

**Test.** `a_migration_waits_for_a_batch_whose_client_has_seen_the_tables_rows` in `crates/weir/tests/sessions/shortcuts.rs`.
