# A batch that cannot be run again after a conflict got `57P03` in a healthy cluster

**Status:** partly fixed

**How it showed.** A pipeline read a row, was sent it, and then wrote another after a rival had changed the first. It had no effect and could be retried, but `57P03` is promised only for faults and overload.

**Cause.** A batch that conflicts is run again, unless its client has seen rows that would then differ. There were two ways to that. The client asked for them with a Flush. Or it did not,
but its statements came in several packets, as most drivers' pipelines do, and the replies were sent whenever the input ran out.

**Fix.** Replies that nobody has asked for now wait for the Sync, up to PostgreSQL's 8 KiB. So such a batch is run again, and succeeds.
A client that sends a Flush and goes on has kept its transaction open as explicitly as by `BEGIN`. If that is more than reads, it gets `40001`, as from a serializable PostgreSQL.
It cannot be let commit: a reader may have seen the rival's write without its own, and then no order would explain all three. Holding the rival back instead would let any reader stop writers.

Still open: a batch with no Flush that cannot be repeated gets `57P03`. That takes over 8 KiB of replies that would differ, or `setval`, `COPY TO` or the like. An application
that keeps no transaction open has been promised never to see `40001`, and what it does about `57P03` is right. So neither code fits, and this is the one that does no harm.

**Test.** `crates/weir/tests/sessions/transactions.rs`: `a_batch_that_comes_in_pieces_is_run_again_unless_it_asked_for_its_replies` and `the_reads_before_a_batchs_first_write_are_checked_with_it`.
Expected to fail: `tests/known-bugs/unrepeatable_batch_called_unavailable.py`.

**Cost.** A client that sends an Execute with neither Sync nor Flush waits for its reply, as with PostgreSQL. One that flushes inside a batch must now expect `40001`.
