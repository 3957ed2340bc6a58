# Other applications, and their transactions

All figures are single runs on a busy machine. Clients and servers shared eight cores.

## Two more workloads

`tools/workloads` has `billing`, which is mostly writes and transactions, and `forge`, with 216 views over filtered joins. Both gave PostgreSQL's answers at once.
These are their first figures, of `604fc398`, before any tuning. Weir had one voter and one worker of four threads, and PostgreSQL 15 had 1 GB of buffers. The scale is 1.

| | Clients | Weir | PostgreSQL | Ratio | Goal |
|---|--:|--:|--:|--:|--:|
| `billing`, writes a second | 64 | 2,688 | 8,760 | 0.31 | 2 |
| The same with `--pipeline` | 64 | 3,756 | 10,292 | 0.36 | |
| `forge`, pages a second, twice 15 s in a row | 48 | 12,176; 11,907 | 5,806 | 2.1 | 10 |

With the machine's other work not held off, the ratios were 0.16 and 0.41: Weir's statements cross more processes, and each waits for a core. A profile of `forge` is flat: 21% upqueries, 17% following, 12% sessions and 9% fills.
At `92b2d732`, `billing` made 4,812 writes a second against 11,705 (0.41), and with `--pipeline` 8,835 against 12,168 (0.73). That build has other changes too, so only the second is mostly the gain of what follows.
`forge` has not been tuned for, and neither has been run for ten minutes.

## A block that arrives whole

On one hot row, `BEGIN` and `COMMIT` made a pipelined batch 14 times as slow. A block locks each row at the leader, and hands a hot one on once for each entry of the log. A batch takes no locks, and the leader redoes its update.

A client that has sent its `COMMIT` with its `BEGIN` can learn nothing in between. So such a block is now a batch (`session/src/transaction/whole_block.rs`). In three runs the batch was then 1.0 to 1.3 times as fast as the block.

| Option | |
|---|---|
| Decide by the statements' texts alone | They are not bound yet, and a function can hide an advisory lock. So the texts only propose, and the session makes a real block of it before any statement that needs one |
| Begin every block as a batch, and lock at the first Sync | The usual block has a Sync after each statement, and would pay for both ways. Argued |

The trap is where an error belongs. A statement that fails only in a later run must leave the block open and failed, since its client takes the `COMMIT` to have been skipped. An error of the `COMMIT` itself must end it.

Real blocks among whole ones slow them all. With one in 24 real, and three taking jobs, a hot row went from 900 transactions a second to 220.

## Transfers

A block of one read and two updates, on three voters and three workers, ran 2,159 times a second from 24 clients, against PostgreSQL's 6,826. From 96 it was 3,794 against 11,918. The goal is half, and this is a third.

| With one client for each worker, in ms | `BEGIN` | `SELECT` | `UPDATE` | `UPDATE` | `COMMIT` |
|---|--:|--:|--:|--:|--:|
| Weir | 0.16 | 0.75 | 0.95 | 0.78 | 2.9 |

The nodes used two of the eight cores. The first read waits for a proof of freshness, and each update for its lock, so three trips to the leader come before the commit's own.
To spare those, a worker would have to grant the locks of its own shards, or answer an update before its lock is granted. The second would break what a lock promises. Neither was tried.

## Three small statements

| From one client, in µs, at `604fc398` | Weir | PostgreSQL | |
|---|--:|--:|---|
| A keyset page of a primary key | 1,445 | 64 | Its rows are dealt to all 32 shards, and each must be asked. That stays. A transaction no longer reads the index's head first |
| The same by `OFFSET`, up to 1,850 | 765 | 186 | Likewise |
| An `UPDATE` that matches nothing | 1,709 | 80 | It still goes to the leader, to learn that no row has come |
| An ORM's query of one table's columns, among 61 tables | 5,443 | 129 | It made the rows of every column, and printed every default. `pg_attribute` and `pg_attrdef` now make those of the relation that is asked for, and it takes 428 |
