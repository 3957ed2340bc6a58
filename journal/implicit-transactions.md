# A batch that conflicts is run again, not refused

**Problem.** PostgreSQL makes one transaction of a Query with several statements, and of everything
before one Sync. Drivers use both for plain batches (`executemany`, pgx's `Batch`). Under READ COMMITTED
PostgreSQL never answers those with `40001`, and Weir's interface keeps that code for explicit
transactions. But Weir is optimistic: it learns of a conflict at the commit, after it has written the
replies to every statement.

**Options.** All argued; none was timed.

1. Commit each statement by itself. No conflicts reach the client, but a batch is no longer atomic.
2. Report `40001`. Correct, and a surprise for every application that has no retry loop around a batch.
3. Rewind the input and handle the messages again. Parse and Close would have to be undone too, and it
   stops working once any reply has been sent.
4. Keep a transcript: each statement, its parameters and the bytes of its reply. On a conflict run the
   transcript again. A reply that is still in the output buffer is replaced; one that has been sent must
   come out the same.

The fourth won. It needs no undo for the protocol's state, and serves both protocols. A batch of
`UPDATE ... SET n = n + 1` survives even after a Flush, because `UPDATE 1` comes out the same.

**What is left.** A batch cannot be run again if a reply that was already sent would differ, if it holds a `setval`, a
`DEALLOCATE` or a `COPY TO`, or if its transcript outgrows a quarter of the statements' memory. It then gets `57P03`, which
also means "no effect, retry", and which a client without `BEGIN` must handle anyway. There is no limit on the tries, since
[precedence](precedence.md) ends them. It does not join the line for a hot row, so it can lose to lone statements several times.

The same trick would hide many conflicts of explicit transactions, soundly. It is not used there: a client
that says BEGIN has been told to expect `40001`, and may rely on it to notice a rival.

**A write waits to learn whether it is alone.** The connection must see the message after its Execute. If that has not
arrived it waits, which is safe because no client can expect a reply before it sends Sync or Flush.

**A rerun starts from the session as it was.** At first it kept the `currval` of the attempt that was thrown away, and so did a lone
write that lost a race. Both now go back to a copy. `EXECUTE` is judged by the statement that it runs; a batch with one cannot be
run again once a statement has been closed, since the name may have been given to another.

## The reads before the first write

They were once left out of the transaction, so that a pipeline of reads under one Sync would cost no more than under many. That was
wrong: two batches that each read, and then wrote, committed a write skew, and a batch of reads could see half of a transfer.

**Options,** argued.

1. Open an ordinary transaction at the first read. Every batch of reads would pay a round trip to the leader, and its misses would
   no longer overlap.
2. Look ahead for a write, and open one only then. A Flush, or a batch longer than a packet, hides the write. And a batch of
   reads would still have no snapshot.
3. Serve the reads as lone ones, and keep the range of positions at which all their answers are true (an answer
   [is an interval](answers-are-intervals.md)). Choose the snapshot from that range only when something needs one.

The third won. A hit in a batch adds its parameters to two lists and hashes its reply; a read with its own Sync does neither. In one profile of
a lightly optimized build on a busy machine, hits in batches of 20 took 18% more of the worker's time than lone ones. When an
answer is newer than the range, the earlier reads are made again, and the range grows if none has changed. Without that, a batch that
read a key and then a busy whole view would compute that view from its tables. If one has changed, or the batch has had to wait for
its client, the late read is computed at the snapshot. That is what a batch of reads now pays under writes, and it was not timed.

## What a view's answer rests on

The first write must tell the log which rows the earlier reads depended on. It used to run each query again on the tables. With `LIMIT 1`
and no order, the second run stopped at another row than the client had seen, which allowed a write skew. It also drew from sequences
again, and failed the write if a read had failed before a `ROLLBACK TO`. Now it computes all the rows of the view that the query's
conditions select. That is more work for a page of a large key, but does not depend on which rows any plan would choose. If it
fails, or there are too many reads to list, the view's tables count as read in full.
