# A migration vanished after its worker had restarted

**Status:** fixed

**Found by** an independent test of migrations. A `CREATE UNIQUE INDEX` went on after its client's worker was killed. A transaction then came to wait for it, the migration was gone, and a duplicate was accepted.

**Cause.** The loser of a deadlock was aborted, and only a loop in its client's worker ran it again.

**Fix.** A migration has its statements in the log. When it loses a deadlock, one entry turns it into a waiting migration with the same id, which the cluster runs again. Its finished indexes are kept without names, and the next try takes them over. See [the design](../migrations-keep-their-work.md).

**Test.** `one_that_steps_back_outlives_its_worker` and `one_that_steps_back_keeps_its_indexes`, in `crates/weir/tests/migrations/kept_work.rs`.

**Cost.** Format 5. Every node holds a running migration's text, up to 256 KiB. A statement that is longer, or about a role, is still run again only by its own worker, as is any before the format is 5. Indexes of new columns, and computed ones, are built again.
