# A writer on a worker that had been given up on missed the copy of its column, and committed

**Status:** fixed

**How it showed.** An independent audit paused a worker with an open insert for longer than `weir.give_up_after`, and then added a column and copied to it. The worker came back, the insert committed, and its value was not in the new column.

**Cause.** A [copy](new-default-lost-with-its-column.md) logs a rival if some member has not answered. This worker was no longer a member, so all had.

**Fix.** Once a cluster has removed any member, a copy always has a rival (`Novelty::Unasked`). It refuses only the transactions that began under a worker's id which is gone, and have written the table.
A worker that joins again gets a new id.

**Test.** `crates/weir/tests/migrations/copies.rs`: `a_writer_is_refused_if_its_worker_had_been_given_up_on_when_its_table_was_copied`.

**Cost.** In such a cluster the first copy that each worker runs to a column costs an entry in the log, and the table's open writers take another round trip to commit. The log has a new premise.
