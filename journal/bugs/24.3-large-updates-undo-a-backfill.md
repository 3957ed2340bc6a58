# A large UPDATE in a transaction threw a finished backfill away

**Status:** fixed

**Found by** an independent test of migrations. `CREATE UNIQUE INDEX` began again after each `BEGIN; UPDATE ...; COMMIT`, and so never ended.

**Cause.** The `UPDATE` waited for the migration with the writer's lock of its first try, or of its `Parse`. The publication needed that lock.

**Fix.** It gives up every lock on its relations that no earlier statement has used, before it waits.

**Test.** `a_large_update_in_a_transaction_waits_without_undoing_a_migration`, in `crates/weir/tests/migrations/kept_work.rs`.

**Cost.** A transaction's first write copies its list of relations.
