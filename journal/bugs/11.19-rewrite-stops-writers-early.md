# One large `UPDATE` made a rewrite lock out writers for the rest of its copy

**Status:** fixed

**Found by** an independent test of migrations. After an `UPDATE` of 20 MB, a write of one row waited for over 30 s.

**Cause.** One round with over 16 MiB of changes was taken to mean that writers were faster than the copy. The copy then kept its background pace under the lock.

**Fix.** After such a round the copy only catches up. It locks writers out only if the next round is no smaller, and it is no longer paced once it has asked for the lock.

**Cost.** `weir.max_backfill_rate` does not hold while writers wait.

**Test.** `one_large_update_does_not_lock_writers_out_early` in `crates/weir/tests/migrations/rewrites.rs`.
