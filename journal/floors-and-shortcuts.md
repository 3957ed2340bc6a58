# One floor for each statement, and shortcuts by effects

**Problem.** With no fault, pipelines lost updates under a lock, missed acknowledged rows, and committed ids out of order (bugs 19.1, 19.2, 19.4, 19.11, 19.12 and 22.6).
Each path remembered freshness for itself: eleven places reset a horizon, and a batch's flag was dropped when it became a transaction. And each shortcut of a write had its own list of what it could not take.

## Floors

A session counts *turns* (`session/src/floor.rs`). One ends when input arrives, and after any statement that does more than read and change rows. The log's proof and the upstreams' barriers belong to a turn.
That replaced the resets: `SET`, DDL and `COMMIT` end a turn by being what they are.

A serializable batch that begins with a cached answer *lags* (`lag.rs`), and the mark moves with it into its transaction. Before each statement, one function says whether it must catch up.

**The hard case** is a client that fetches the view's answer by a Flush, and then reads a table. The answer may lack a write that the table must have, and both must be of one snapshot. The options:

1. *Stay at the old position,* as 0.4 did. The table's read then lacks an acknowledged write.
2. *Wait for a proof before every early reply.* Chosen, since no other is always right. A batch that a Flush leaves open gains a round trip, and its answers lose their grace.
3. *Give `40001` if the answer lacked a write from before the batch.* Built twice: by a proof that the early reply asked for and did not wait for, which a later write could overtake, and by the entries' times. The test of serializability refused it, since a batch that only reads must never fail.
4. *Move on if the answers still hold, and otherwise stay.* A connection that has had to stay takes the second way from then on. Built, and it left the first such batch of each connection wrong. An independent test then found two more ways to lose the means of running a batch again: a row limit, and 16 MiB of replies.

**A lock's floor.** A serializable transaction whose earlier reads have changed cannot move past its lock's last holder. PostgreSQL stays at its snapshot too. But a batch that nobody has seen is run again instead, and keeps its locks meanwhile. If it let them go, it would lose in the same way each time.

## Shortcuts

The binder lists a statement's effects once (`sql/src/effects.rs`), through its views, defaults, `RETURNING` and `ON CONFLICT`. The six functions that each searched a part of the plan are gone. `session/src/shortcut.rs` decides by that list.

A batch still begins without locks. It takes them before a statement that could tell, and for each write from then on. The options:

1. *Forbid only the leader's redo after a draw.* A conflict then orders the ids. But a rival that locks the row and leaves it unchanged causes no conflict.
2. *Lock only the rows that were updated.* A pipeline of inserts would keep its speed, but a unique key or a foreign key's parent can be the lock too.
3. *Lock all earlier writes.* Chosen.

Batches that lock row by row can deadlock, and an independent test found one transfer in ten failing so. A victim whose client has seen nothing is now run again.

**Costs,** counted in round trips to the leader and not timed:

| | Before | After |
|---|--:|--:|
| A batch of *n* inserts with serial ids | *n* + 1 | 2*n* + 1 |
| A batch of *n* writes under `lock_timeout`, or a whole block under `statement_timeout` | 1 | *n* + 1 |
| An update of a hot row and an insert with a serial id, at once | 2, and the leader redoes the update | 4, and the row is held for 3 |
| A serializable batch of views that a Flush leaves open | 0 | 1 |
| A batch of plain writes, or of reads of views with their Sync | unchanged | |

**Left.** A batch without locks still waits for rows at its commit. So it can hold a table that a later statement of its own has read while it waits, and deadlock with a transaction that has the row and then locks that table.
