# A worker that had missed a migration prepared statements by the old types, and stored a rounded value

**Status:** fixed

**How it showed.** In an independent audit, a read that was prepared on a restarted worker got `0A000`, 7 s after a column had been widened. And after `real` had become `double precision`,
an `INSERT` that was prepared on a cut-off worker stored 1234567.875 for 1234567.891.

**Cause.** A Parse or a `PREPARE` went by the worker's catalog, with no proof that it was fresh. A statement keeps the types of its parameters and columns for as long as it lasts.

**Fix.** One that names a relation, and has either, first waits until its worker has every change of the schema that has completed (`Session::keep`, in `worker/session/prepare.rs`). A query needs the proof that its run would, so a raised staleness bound still outlasts the log.
Any other statement, and any in a block, waits for up to 5 s, or until a read could be served without the log.

A block whose snapshot was older than the change did the same on a healthy worker. It now moves on before it writes a column that has another type (`Drift::outdates`).
One that only reads, or [cannot move on](new-old-query-after-its-replacement.md), keeps its schema. What it prepared kept the old types too, and went on rounding after the block had ended.
A statement with a name now takes its parameters from the latest schema, if the block's can bind it so (`Session::with_latest_params`). Its columns are the block's, so it may get `0A000` afterwards. The unnamed statement is bound like a text.

**Test.** `crates/weir/tests/sessions/bindings.rs`: `a_worker_that_has_missed_a_migration_prepares_nothing_by_the_old_types` and the next two, and `a_cursor_with_a_parameter_outlasts_the_log_under_a_raised_bound`.

**Cost.** On a worker that is cut off or behind, such a Parse waits, also in a block that has a snapshot, and may get `57P03`. On one that is marked down, it takes a round trip to the leader.
