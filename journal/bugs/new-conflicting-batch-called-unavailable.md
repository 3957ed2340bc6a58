# A batch that cannot be run again after a conflict gets `57P03` in a healthy cluster

**Status:** partly fixed

**How it showed.** A pipeline read a row, was sent it, and then wrote another after a rival had changed the first. It had no effect and could be retried, but `57P03` is promised only for faults and overload.

**Cause.** A batch that conflicts is run again, unless its client has seen rows that would then differ. Most clients had not asked for those. They were sent whenever the input ran out,
as it does in most drivers' pipelines, or together with the reply to the batch before.

**Fix.** Replies that nobody has asked for wait for the Sync, up to 64 KiB, and so do those of a Flush that the Sync follows at once. Such a batch is run again, and succeeds.

**Still open,** with `57P03` and no effect:

- a batch that is sent rows by a Flush, goes on, and loses to a write which changes those rows;
- a batch that conflicts and cannot be repeated: it has over 64 KiB of replies, of which one differs or was cut by the sending, or has `setval`, `COPY TO` or the like.
  So it is if a migration has meanwhile changed the columns of one of its statements that has a name, or was described as a statement.

Neither can be let commit: a reader may have seen the rival's write without the batch's, and then no order would explain all three. Moving its snapshot gains only what running it again does.
`40001` was tried for the first, and undone: only a block is promised that, and an application with no `BEGIN` that handles any error handles `57P03`.
Left to try: before the replies of a batch that has written are sent, validate it and reserve its rows for a second, behind older reservations, as PostgreSQL's row locks do.
That cannot help one that has only read so far, since any reader could then stop writers.

**Test.** `crates/weir/tests/sessions/transactions.rs`: `a_batch_that_comes_in_pieces_is_run_again_unless_it_asked_for_its_replies` and
`a_batch_is_run_again_whatever_is_sent_before_it_and_though_it_flushes_at_its_end`. Expected to fail, for both cases: `tests/known-bugs/unrepeatable_batch_called_unavailable.py`.

**Cost.** A client that sends an Execute with neither Sync nor Flush waits for its reply, as with PostgreSQL.
