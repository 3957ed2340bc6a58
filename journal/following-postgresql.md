# Following PostgreSQL

A team with a live site had no way to begin: data could come in only by `pg_dump`, with the writes stopped. Logical replication is the
obvious way in. What is not obvious is how to keep "every read is one prefix of the commits, and at most a second old" true of a stream
that has no DDL in it, no clock, and transactions of any size.

## One mechanism for all that one entry cannot do

A first copy, a second copy, a change of columns, `TRUNCATE` in the middle of a transaction, and a transaction larger than memory all need several entries.

| Option | Why not |
|---|---|
| Spool a large transaction, sort it by key, and stage it as an edit of each table | The store absorbs one load in an entry, and a transaction has many tables. An update that changes a key and leaves a long value out needs the row's earlier versions, so the sort is not enough. Every view above would start cold |
| Build in a shadow table, and swap | A copy of the whole table for each large transaction |
| **List the table as unreadable, in the entry that first breaks it** | Chosen |

Readers with the default bound lose nothing by it: a transaction that takes over a second to apply makes the older rows too stale anyway. The price is paid by readers with a raised bound, and
by a cluster whose upstream dies for good in the middle of such a transaction. It then has a table that it can only drop. Spooling the transaction before applying any of it would narrow that to a double fault. That is not built.

## DDL

The stream describes a table again only before its next change. `ALTER COLUMN ... TYPE int USING n * 2`, a detached partition, a renamed label and a table that leaves the publication all change rows and send nothing.
An event trigger would tell, but it takes a superuser, and puts our code in the application's migrations. Polling the catalog now and then would serve wrong rows in between.

So each round reads a digest of the catalog (the count and the sum of `xmin`s) together with `pg_current_snapshot()`, and applies only transactions that this snapshot sees as committed.
Comparing positions instead of transaction ids was the first plan, and is wrong: a commit's record is in the log for a whole fsync before its DDL is visible.

A new `relfilenode` means `TRUNCATE`, `VACUUM FULL`, a rewrite, or a spell of being unlogged. Only the first can be told from the others: the stream has a `TRUNCATE` from the transaction that last wrote the `pg_class` row. All others are copied again.

Secondary indexes are not unique, and there are no foreign keys, until the cutover. Plans rely on those, the stream does not say when one ends, and PostgreSQL prints their definitions under a lock on the table, so that reading them
in the applier's round would put it behind the upstream's own migrations. The cost is that a join on a unique column other than the primary key is not known to be many-to-one while it is followed.

## Freshness

The same probe reads the end of the upstream's log. Once the applier has passed that, the tables have all that was committed before the probe began, on Weir's own clock.
It is the insert position and not the flush position, or commits under `synchronous_commit = off` would be missed. The upstream sends only what it has flushed, which for a partial page can take 15 s, so the applier forces a flush with an empty logical message.

## The decoder

`pg_walstream` 0.10, without its default features, is only a parser. We read its decoding of protocol 1: it checks every length, and keeps unchanged values apart from NULL. Its client needs `aws-lc` and opens its own sockets, and its
higher layers drop the unchanged columns from a row, so the connection is ours, on `postgres-protocol`. `tokio-postgres` has no replication mode.

## Measured

`scripts/follow`, with everything on eight cores of a busy machine. These are the first runs, one each. [Later runs](figures-before-0.4.md#following-postgresql) have more.

| The upstream | Commits a second | From commit to visible, p50 and p99, ms |
|---|--:|--:|
| As installed | 7,007 | 17, 41 |
| `fsync = off` | 13,929 | 32, 63 |
| `synchronous_commit = off` | 12,803 | 87, 155 |

- The first figure for the lag was a median of 165 ms with no load. The probing read summed 330 rows, so its answer had a grace. It now reads one key.
- The applier is 11% of Weir's processor time under `pgbench`, or about 3.7 µs a change. Rounds were spaced by eight times the last probe's duration, which on busy cores is mostly a wait for one. Going by the shortest of the recent ones gained nothing that could be measured.
- The cutover of 300 tables took 45 to 53 s, half of it in making a catalog for each constraint's check. With one for all it takes 10 s.
- Rounds are not pipelined: look up, commit, and wait for the store. One `UPDATE` of a million rows took 9.3 s to apply, and 2.6 s at the upstream. Overlapping the next batch's lookups with the commit is the next thing to try.

## What failed

Random DDL and writes at the upstream, with four readers comparing whole tables with what each commit left, found no wrong answer in ten runs of 30 to 60 s, four of them with kills. They found two stalls:

- A table that was copied again got its indexes by a migration. That waited for the locks of a transaction, which was waiting for the table's rows. An emptied table is now rebuilt by one entry.
- A query in an exported snapshot resolves names by today's catalog. A column that was dropped during a copy stopped the table for many seconds. It is now copied again at once.

An audit then found wrong rows by hand, in what those runs never drew:

- `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED` in one transaction left the table empty. The truncation was taken as the whole reason for the new file.
- A change within a type, such as a composite's new attribute, changes how values print and touches no table.
- The cutover looked only at tables that Weir had made, so it passed over one that was new or had never been copied.

## An upstream that is put back

A server that is restored from a disk snapshot keeps its identifier, its timeline and the slot. If its log has grown past Weir's position before Weir connects, Weir keeps the lost commits and skips the new ones, with no error.
The last of these fixes was built, and [13.13](bugs/13.13-undone-migration-stays.md) gave DDL a witness too:

- **Copy again if the slot's confirmed position has gone back, or the server has restarted.** PostgreSQL saves that position lazily, so either test is also met by an ordinary crash. Each would then make all tables unreadable for a whole copy.
- **Record the slot's `restart_lsn`,** which is saved whenever it moves, and copy again if that has gone back. It moves only every 15 s or so, and not at all during a long transaction, so a recent snapshot would pass.
- **Record the last transaction's position, id and time, and expect it again.** This is exact, and is the one to build. But the slot could then be confirmed only up to that transaction. While the published tables are idle and others are not, the upstream would keep its log until its disk was full. So the applier must first write and receive logical messages as heartbeats, and the log's format must hold the witness.
