# The leader redoes a simple update of a hot row

**Problem.** With [a line for each row](hot-rows.md) at each gateway, one worker wins each round. Through 8 workers, 128
clients got 3,400 increments a second. At 200 workers a row would take about one line per round trip while 199 lost, and
a statement that finds nothing to change must win that race too.

**Options.**

1. *Lines at the gateways.* Built before, and kept for all that the third cannot do.
2. *Chain the updates at the row's home.* Only argued: it adds a hop, and the death of a home leaves every gateway's
   clients with an unknown outcome.
3. *Recompute at the leader.* Rejected at first, because the leader has neither rows nor an executor. It needs neither.
   A row that is contended has just passed through it, so it keeps the last few thousand updated rows. And an `UPDATE` by
   primary key is a filter and some expressions of that row.

**How.** A submission carries an *amendment* for each row that it read only in that way: the filter, the assignments, and
whether the row matched. On a conflict the leader evaluates them on its version. If every statement matches or fails to
just as its client was told, and the table's checks hold, the transaction is the one that would have run there, and commits.
Verdicts are unchanged, so a change of leader needs nothing new. It serves upserts, and statements inside transactions.

It does not apply with `RETURNING`, to a column in a unique index, a partial one or a foreign key, to functions beyond
arithmetic, or if the transaction searched the table in any other way. Those wait in line as before.

**Measured.** `lanternpost rows --rows increments`, 8 workers and 3 voters on 6 cores, three alternating runs.

| | Increments/s | Refused, lost or doubled |
|---|---|---|
| lines | 3,126; 3,644; 3,419 | 0 |
| redone at the leader | 22,225; 24,978; 23,363 | 0 |

**Cost.** Such a statement carries its expressions, and the leader keeps up to 8 MiB of rows.

**References to a hot row.** A foreign key's check used to read the parent's whole row, so inserting a child lost to every update
of the parent, and a transaction that did both could not be redone. It now reads only the key's *presence*, which conflicts with
nothing but a row giving that key up. That costs the leader one more token for each unique key that is deleted or changed. It was
settled by argument and tests, and not timed.

## Two other waits of a write

Neither was measured apart.

- Pipelined writes that share a commit each waited for their own lookups. They are now rehearsed on a snapshot that only
  notes keys, and those are fetched in one round. The lookups themselves stay: only a shard knows that a key is free.
- A relay had four calls in flight, and an entry's verdicts end several at once, so a submission could wait most of a commit
  at each level of the tree. It now waits 4 ms at most. The interval between entries was left as
  [measured before](raising-the-held-rate.md).
