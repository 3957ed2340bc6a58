# `COMMIT` freed a transaction's locks before its DDL took effect

**Status:** fixed

**Found by** an independent record of requests. After `LOCK TABLE old; DROP TABLE old; CREATE INDEX ...; COMMIT`, a waiting `INSERT` was acknowledged and then dropped. The next holder of an advisory lock found no index.

**Cause.** A transaction that had recorded no read or write left its backfill to the cluster, and the entry that declared that ended its locks. A cached answer at `READ COMMITTED` did not count as a use of its relations either.

**Fix.** A transaction that has said `LOCK`, or has row locks or advisory locks, publishes its migration itself (`jobs/src/commit/mod.rs`). A cached answer counts as a use.

**Cost.** Such a migration ends with its worker.

**Test.** `a_transaction_keeps_its_locks_until_its_backfill_is_published` in `crates/weir/tests/migrations/guarded.rs`.
