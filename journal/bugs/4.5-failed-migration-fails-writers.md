# 4.5 A migration that failed, was pending or was Weir's own gave innocent writers 40001

**Status:** partly fixed

**How it showed.** Two transactions that only add to a row both commit. If any change of the catalog overlapped them, one got `40001`. After a failed
`ADD COLUMN` with a default they conflicted for ever.

**Cause.** Only the leader redid such an update, and it forgets its latest rows at each change of the catalog. A transaction that was carried over forgot
which updates could be redone. A hidden column with a default ruled them out.

**Fix.** When a transaction's snapshot moves, its gateway redoes those updates on the newer rows (`Transaction::redo`), and they stay open to the leader's redoing.
They no longer assign to hidden columns.

Still open: a `COMMIT` that waits for a pending constraint can meanwhile lose to a write of a row that it read, though the migration then fails.

**Test.** `crates/weir/tests/migrations/waits.rs`: `two_additions_to_a_row_commit_whatever_migration_overlaps_them`.
