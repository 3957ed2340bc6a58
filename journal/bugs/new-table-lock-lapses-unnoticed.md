# A transaction committed after its lock on a table had been given away

**Status:** fixed

**Found by** an independent record of requests under faults. With one link between workers cut, `LOCK TABLE` passed an open writer, and both committed. So did a paused holder of `LOCK TABLE`.

**Cause.** A drain passed a worker that did not answer, and told nobody. The leader refused the holder only while the strong lock lasted, or if the table's definition had changed. A commit with no rows did not look at its locks on relations at all.

**Fix.** The leader refuses a commit whose weak locks have [lapsed](../when-a-weak-lock-lapses.md). No clock is involved. This holds once the cluster is in format 3.

We also thought of resting weak locks on the worker's lease at the leader. Then one cut link would stop all DDL, and a worker that is passed would lose its transactions on every table.

The planted bug `SkipCheckOfRelations` turns this guard off too, since either would refuse the same commit.

**Cost.** A few bytes in each commit request. A transaction that has said `LOCK` goes to the log to commit, even if it has written nothing.

**Test.** `a_transaction_whose_lock_on_a_table_was_given_away_cannot_commit` in `crates/weir/tests/sessions/locks/failures.rs`.
