# A transaction kept, or relied on, locks on relations that it should have given up

**Status:** fixed.

**How it showed.** In the first long run of the fuzzer's histories:

- 31000035: `LOCK ... IN SHARE MODE NOWAIT` got `55P03`, for a transaction whose only write had failed after a savepoint. An earlier audit had taken such a history for a mistake of the fuzzer.
- 31000000: a block updated no rows, and then its staged `COPY` waited for a new unique index. It got `40001`.

**Cause.** No rollback released a weak lock. The `COPY` did give up its writer's lock, so that the index could be published. But its workspace still listed the table as written, so that publication failed it.

**Fix.** At `READ COMMITTED`, `ROLLBACK TO`, and an error after a savepoint, release the locks on relations that were taken since. A serializable transaction keeps them.
Leaving it only `ACCESS SHARE` was tried, and `migrations/order.rs` refuted it: a write that was rolled back may have shown that a constraint exists. For the same reason a `COPY` now keeps the lock of
an earlier write, and the migration steps back.

**A message that blamed the wrong thing.** An audit had seen three blocks get `40001` "due to a concurrent schema change", and could not reproduce that. This sequence gives it: a block reads a row, another
transaction changes the row, a migration changes a table that the block has yet to use, and the block reads that table and then writes. The row is what keeps it from following the migration, and would
fail it with no migration at all. The error now says so. Whether the three came about in this way is not known.

**Test.** `crates/weir/tests/sessions/locks/isolation.rs` and `migrations/queued_loads.rs`. The former also shows that PostgreSQL gives the audit's one `0A000`, for a prepared read after its column was widened.
