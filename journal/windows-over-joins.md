# A window finds its leaving rows in the tables beneath it

**The problem.** The audit with seed 1108 fell from 5,215 reads to 578, and to 750 after a first repair. Heavy keys of unrelated views took up to 38 s.
One of its views sums a join's rows `WHERE due > now()`, where `due` is the partner's. The operator asked the *join* for the rows between two times. No index leads there, so that was a scan of
8,500 tags with a lookup for each, on every worker. The window time had gone from 4 moves a second to 100.

| Option | |
|---|---|
| Move the time less often | A session that has seen a later time waits for the next move. That was why it changed. |
| Charge the scan as rent (`dab0f2e0`) | The operator is evicted, but each read brings it back, with credit for more scans: 750 reads. |
| Let an upquery walk the partner's index of times | The rows that leave, but a request to every shard for each move, from each worker. Not built. |
| Read ahead in the join's own rows | To keep those exact, every change to the join would have to be worked out, whatever its key. Not built. |
| **Read ahead in the table that the time comes from, and follow each row up** | 8,332 reads, none refused, and none over 3.4 s, which was a cursor that its client held open. |

Joins, group keys, `min`, `max`, `coalesce` and `CASE` pass a value on unchanged (`plan/src/route/origin.rs`). So no row of the source can cross an edge unless a row of some table does, and most moves cost nothing.
An expression of one table's row gets a computed index. Only a time that is computed from several tables still takes the scan.

Reading ahead went 400 ms, and so asked every shard 2.5 times a second from every worker, even for an idle table. It now takes the next 1,024 rows, or an hour.

## What went wrong

- Groups read a table's changes straight from the entries, so the flow had no history of that table's rows. A row that was followed up through a `max` was then taken as it had been before the batch.
  The test against recomputation found it at once.
- A transaction's writes were laid over a kept key as an entry whose time was zero. No statement was found that reaches a window in that way, but the entry now has its snapshot's time.
- The same origins settled a suspicion, which was right. `sum(CASE ... THEN x END)` in groups that another view shared for their count overflowed after `x` was widened, and the count failed with an internal error.
  Only a sum of the bare column had been recognized.
