# Locks on relations

**The problem.** We [let a transaction go on under an old schema](migrations-meet-transactions.md), so that a migration need not wait for it. That meant deciding, for each kind of
change and each kind of use, whether the two could pass each other. Every round of testing found more pairs. The last found five:

| | What happened |
|---|---|
| 7.1 | A column was replaced by add, copy and drop, with a writer open. If the copy went row by row, an acknowledged value ended in no column |
| 7.2 | After a migration had returned, a block's prepared write took an old default, or cascaded past `ON DELETE RESTRICT` |
| 7.3 | `ON CONFLICT` went by a unique index that had gone |
| 7.4 | A commit that the leader redid skipped the check of its views |
| 7.5 | So did a batch of over a minute, if the view was dropped and made again |

The first cannot be mended by another rule: nothing tells a copy from any other read and write. PostgreSQL is right here because `ADD COLUMN` waits for the writer.

## The design

A transaction locks each relation that it uses, in PostgreSQL's modes, and a migration waits. The code is in `txn/relation_locks`, and `txn/tests/drains` shows it step by step.

- **Weak locks are local.** Reading or writing costs an entry in the worker's own table, and no message. Cache hits and `READ ONLY` transactions take none.
- **Strong locks are entries of the log,** so every worker learns of them in one order. Only the requester then asks the workers who still holds a weak one. With no waiter, there are no messages.
- **A drain goes in rounds.** In PostgreSQL one idle transaction and a waiting `ALTER` stop all traffic. Here newcomers are held for 250 ms, and then let through until the stragglers have ended. Each round is twice as long, so overlapping transactions cannot starve it.
- **Locks only spare failures. Safety is in the log.** A commit names its relations, and the leader refuses it if one has changed since its snapshot, on every path. So a silent worker can be passed after 10 s, whatever its clock does.
- **One way forward.** A transaction that comes to a changed relation validates its reads, advances its snapshot and keeps its writes (`txn/refresh.rs`).
- **In a deadlock the migration steps back,** since it has told its client nothing yet. Relations, rows and advisory locks share one graph.

The change removed 5,927 lines of source and added 3,812. We had guessed 2,300 for the second figure. One old piece stayed: a transaction still passes the `DROP` of a plain index, so that need not wait.

## What failed

- **A weaker lock first.** A migration that scanned a table took `SHARE ROW EXCLUSIVE`, and the full lock at its commit. Transactions came in to read, then waited to write, and each was a deadlock. It now takes the full lock at once.
- **Locking at the first DDL** is too late for `UPDATE ... WHERE x IS NULL; ALTER ... SET NOT NULL`: any write between the two defeated it. Its client has seen only a count, so the update is repeated under the lock.
- **Giving up precedence at each DDL** starved a batch that kept losing. It is given up only for a drain.
- **"Locks only spare failures"** was false at `READ COMMITTED`, which validates no reads. A migration that stepped back [lost a write](bugs/11.1-migration-loses-its-lock.md). Its locks are now firm.
- **A restore that took locks** and then stalled blocked its own next run. It takes none.

## Measured

Thirteen everyday migrations ran under psycopg and asyncpg clients that never retry. One run of each build on a busy machine, the new one unoptimized, so these are hints.

| | Before | With locks |
|---|---|---|
| Operations, and those that failed | 9,531, 1 | 7,765, 0 |
| Longest pause in writes, ms | 2,027 | 939, for a block that updates a whole table; 17 to 34 for a change of the catalog alone |
| Migrations that needed a second try | 3 | 3, before updates were repeated |

Drains have not been run on a large cluster.

## What is left

A block that rewrites one busy table and then alters a second gets `40001` if waiting transactions have written that one. PostgreSQL has a deadlock there. The second try takes both locks first.
