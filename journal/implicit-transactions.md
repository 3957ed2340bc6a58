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

**Two choices that follow.**

- To know that a write is alone, the connection must see the message after its Execute. If that has not
  arrived it waits, which is safe because no client can expect a reply before it sends Sync or Flush.
- In the extended protocol, the reads before a batch's first write are not part of its transaction. Each
  keeps the session's guarantees by itself. Otherwise a pipeline of reads under one Sync would pay a round
  trip to the leader, and lose the views to one-off queries whenever a key changed.
