# By default, tables are read strictly and views are not

**Problem.** The default level was `session`, which promises a connection its own writes. Applications use pools. One inserted a row, and its next request, on another worker, did not find it in the table.

**Options.** Only the last was built. The others were argued.

1. *`strict` for everything.* A hit would wait for the leader, and a costly answer would lose its grace.
2. *Acknowledge a write once every worker has it.* The slowest of hundreds of workers would set every write's latency.
3. *A token that the client carries.* No stock driver does.
4. *`auto`.* A statement that reads no materialized view is `strict`, and any other is `session`. An application behaves as on PostgreSQL until it creates a view, and thereby asks for speed.

A hit takes the path that it took. Strict reads share their proofs twice over: a worker has one request under way, and all who come meanwhile wait for the next; and one proof serves all that a connection had sent when it was asked for.

**Outages.** A connection that raises `weir.max_staleness` is `session` throughout. If it is the cluster's bound that is raised, reads of tables stay strict while the log answers, and meet that bound when it does not.

**Batches.** A batch has one position. If it starts with a view and goes on to a table, the first read has chosen a position that may be too old. Looking ahead would slow every pipelined hit. So the read of the table
asks the views whether the earlier answers still hold at the latest position, and if they do not, the batch is run again. A batch that is to send a reply early [does that first](floors-and-shortcuts.md).

**Measured.** Three voters and three workers of two threads on loopback, and `pgbench` with prepared statements. The machine's 32 cores were shared and overloaded (load 70 to 85), which makes every wait for another process long.
These are three runs of 2 s of a development build.

| Reads of a row by its key, a second | `session` | `auto` |
|---|---|---|
| 1 client | 630; 609; 2,546 | 178; 314; 561 |
| 32 clients | 6,253; 6,989; 3,179 | 1,916; 1,519; 2,893 |

**Since then** a proof has come to take [one round trip](proofs-in-one-round-trip.md), not two.
