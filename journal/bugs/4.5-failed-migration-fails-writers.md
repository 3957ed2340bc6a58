# 4.5 A migration that failed, was pending or was Weir's own gave innocent writers 40001

**Status:** fixed

**How it showed.** Two transactions that only add to a row both commit. If any change of the catalog overlapped them, one got `40001`. After a failed
`ADD COLUMN` with a default they conflicted for ever.

**Cause.** Only the leader redid such an update, and it forgets its latest rows at each change of the catalog. A transaction that was carried over forgot
which updates could be redone. A hidden column with a default ruled them out.

**Fix.** When a transaction's snapshot moves, its gateway redoes those updates on the newer rows (`Transaction::redo`), and they stay open to the leader's redoing.
They no longer assign to hidden columns.

A `COMMIT` that waited for a pending constraint could also lose to a later write of a row that it had read, though the migration then failed. It now has the leader reserve those rows
(`Submission::is_waiting`), and asks five times a second whether that has held anyone up. If so it aborts the migration, which its rows would have failed in PostgreSQL too, and commits.

**Test.** `crates/weir/tests/migrations/waits.rs`: `two_additions_to_a_row_commit_whatever_migration_overlaps_them`.
`moves.rs`: `a_commit_that_waits_for_a_constraint_loses_to_no_later_write`. `crates/log/src/conflict/tests.rs`: `a_waiting_commit_keeps_its_reads_and_is_told_once_they_are_wanted`.

**Cost.** The later write waits for about 200 ms. A migration can fail for the rows of a block that would otherwise have got the constraint's error. `Submission` has a new field.
