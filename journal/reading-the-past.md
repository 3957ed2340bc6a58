# Reading the past

**The problem.** A `DELETE` with no `WHERE` is noticed within minutes, and the last backup is hours old. The store can already read at a
position of the log, but only one that a transaction has pinned.

## What to keep

1. *Every version for a quarter of an hour.* Any instant could be read. But a hot row would have thousands of versions, which each scan of
   today's rows steps over, and a queue's table would be nearly all dead rows.
2. *A backup and the log since.* It costs nothing until it is wanted, and then it is a restore: hours for a large cluster, and a second cluster.
3. *A few snapshots.* RocksDB keeps, of each row, only the versions that some snapshot sees. So the cost is bounded by the number of snapshots, and not by
   the rate of writes. This won. A mistake is undone from just before it, and a minute early is nearly as good as the instant.

They are ten seconds apart for two minutes, and a minute apart beyond: 27 for the default history.

## Agreeing without a message

A query asks many shards, and all must have kept the same position. The leader could write a mark in the log, but that changes a stored format.
Instead a *moment* is a multiple of ten seconds on the log's clock, and stands for the last entry before it. Each worker works that out alone, and has only
its own store keep it. A replica that has restarted since declines the read, as it would for a transaction, and the next is asked. So there is no case in which
a read gives the rows of another time: it gives those of the moment, or `55000`.

The worker keeps the cluster's state of that entry too, which is a pointer. That gives the session the schema of the time, and so a dropped table.
Views are computed from the tables, since cached answers are of the present.

In 0.4 a role needed its rights both then and now. With only the old ones, a revoked role could read on. The first version took only today's, and an independent test showed the hole: drop a secret column,
grant the rest, and the grantee reads the secret for a quarter of an hour.
That rule had [three more holes](bugs/23.6-the-past-undid-revocations.md), so now only a superuser reads the past.

`weir.history` is stored as a setting of all roles, which the catalog of 0.3 already has room for.

## What it costs

`scripts/history-cost` runs pgbench against one worker for 240 s, with a history of 15 minutes and with none. These are single runs of the `dev` build on a busy machine,
so differences of a few percent are noise.

| Load | Processor time of a transaction, with and without | Store, with and without |
|---|---|---|
| Updates, 300 a second | 1,040 and 1,030 µs | 24 to 26 MB, and 12 to 16 |
| A queue, one job at a time, 300 a second | 1,620 to 2,140 µs, and 1,590 to 1,990 | 4.9 MB both |
| A queue, 100 jobs at a time, 50 a second | 18.2 to 19.6 ms, and 16.5 to 20.7 | 15.5 and 13.4 MB |

A job that comes and goes between two moments is seen by no snapshot, which is why a queue pays so little. Disk is the real cost, and space that a `DELETE` or a `DROP` frees
comes back only when the history has passed. So a worker that is short of room lets all of it go: writes matter more.

**Not done.** Moments do not survive a restart, since RocksDB's snapshots do not. A checkpoint for each would, at the price of keeping whole files.
