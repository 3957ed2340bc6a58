# A batch that cannot be run again after a conflict gets `57P03` in a healthy cluster

**Status:** fixed. A batch now [locks its rows](../row-locks.md) before it answers a Flush, and if it still cannot be repeated after that, it gets `40001`.

**How it showed.** A pipeline read a row, was sent it, and then wrote another after a rival had changed the first. It had no effect and could be retried, but `57P03` is promised only for faults and overload.

**Cause.** A batch that conflicts is run again, unless its client has seen replies that would then differ. Most clients had not asked for those: they were sent when the input ran out, or at 64 KiB.
Others differed only by the new run's time or serial numbers. And nothing kept a rival from a row that the batch had written and been told of.

**Fix.**

- Replies that nobody has asked for wait for the Sync, up to 16 MiB or a sixteenth of the statements' memory. A later run replaces them all at once, and only when it has come to its end (`postgres/src/rerun.rs`).
- A reply that was sent, in whole or in part and of any length, is compared by its digest. The new run has the same `now()`, random numbers and draws from sequences. `COPY TO` and `DEALLOCATE` no longer prevent one.
- Before a batch that has written answers a Flush, the leader validates its reads and reserves them for a second, behind older reservations, much as PostgreSQL's row locks would
  (`worker/src/session/transaction/reservation.rs`). If it has lost already, it is run again before it answers. It may ask only during one second, and only if its role may write all the tables that it has read.
- If a migration has changed the columns of a statement that was parsed in the batch, that is bound and described anew. One whose old columns the client knows gets `0A000`, as it would have after the migration.

**Still open,** with `57P03` and no effect:

- a batch that is sent a row, and then loses to a write which changes it. Mostly it has fetched the row before its first write, or two batches have both fetched a row before either wrote it.
  It may also have outstayed its reservation, or met a rival that had been waiting for longer;
- a batch that conflicts and has `setval`, a staged `COPY`, a portal that is fetched in parts, or too much to remember.

The first kind cannot be let commit: a reader may have seen the rival's write without the batch's, and then no order would explain all three. Nor can the rivals of one that has only read
be held back, since any reader could then stop writers. `40001` was tried, and undone: only a block is promised that, and an application with no `BEGIN` that handles any error handles `57P03`.

**Test.** `crates/weir/tests/sessions/reruns.rs`. In `transactions.rs` beside it: `a_batch_that_comes_in_pieces_is_run_again_unless_it_asked_for_its_replies` and
`a_batch_is_run_again_whatever_is_sent_before_it_and_though_it_flushes_at_its_end`. `crates/log/src/conflict/tests.rs`: `batches_that_wait_for_their_clients_take_turns_at_a_row` and the next.
Expected to fail, for both open cases: `tests/known-bugs/unrepeatable_batch_called_unavailable.py`.

**Cost.** A client that sends an Execute with neither Sync nor Flush waits for its reply, as with PostgreSQL, and the first rows of a long reply in a batch come later.
A Flush after a write takes two round trips to the leader, during the batch's first second of those. A client that then pauses holds up the writers of what it has read for a second, or two at most.
The leader judges such a request by its changes, so the node protocol is `weir/015`.
