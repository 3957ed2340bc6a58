# Batches on one row waited for ever

**Status:** fixed

**Found by** an independent test of the clients. Pipelined batches that read a count, and then updated one hot row, never ended.

**Cause.** At first, [a cycle that was never found](11.13-deadlock-is-never-found.md). With that mended they starved instead. While a batch waited for the row, the holder changed what it had read. It then let go, was run again from the back of the queue, and lost in the same way.

**Fix.** A batch that has lost while it waited keeps its row locks for its next run. It does not if it has DDL, or has taken an advisory lock of the session.

**Cost.** The row is held for one more run of the batch.

**Test.** `a_batch_that_is_run_again_keeps_the_row_that_it_has_waited_for` in `crates/weir/tests/sessions/locks/order.rs`.
