# A transaction saw two prefixes of the upstream's commits

**Status:** fixed

**Found by.** An independent test of following. The case of batches came of reading the other places where a position moves.

**How it showed.** Each commit of the upstream changed both `a` and `b`. A serializable transaction read `b`, which a migration then listed for a copy. The transaction went on to read a newer `a`, and committed. So did a pipelined batch of reads.

**Cause.** The changes to an unreadable table are not applied, so its rows pass any validation. Only the tables of the running statement were checked for being readable at the new position.

**Fix.** Each of the three places that move a reader's position asks that of all the followed tables read so far: the refresh (`session/src/transaction/refresh.rs`), a batch (`batch.rs`), and a first query that takes a later cached answer (`move_snapshot`). `READ COMMITTED` keeps no earlier reads, and is refreshed as before.

**Test.** `upstream::reads`: `a_transaction_is_not_refreshed_past_the_changes_of_an_unreadable_table`, and the same for `a_batch`. A first version passed without the fix. It shows only if `b`'s copy is queued behind another. `move_snapshot` needs a race within one statement, and has no test.

**Cost.** Such a transaction gets `40001` if it cannot stay at its snapshot.
