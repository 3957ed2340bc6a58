# Loads larger than memory

**Partly superseded:** rows are now [staged in chunks](sorted-files.md), and sorted once.

A `COPY` was one transaction, held in memory: with 1 GiB, 500,000 rows failed. It has to stay atomic. The backfill's
mechanism cannot stage it, because that rests on being able to read any lost row again from the table, and these rows
exist nowhere else.

## First: a twin table, filled through the log

The load filled a hidden twin of the table by ordinary transactions, copied the old rows and other clients' writes into it, and
swapped the indexes. Constraints, recovery and shard moves needed no new code. Measured once, on three workers of one thread on
an overloaded machine: 3M rows in 42 s. But every row went to every worker, so the rate could not grow with the cluster; a load
cost as much as the table was large; two could not run together; and a busy table could fail it with `40001`. The commit
"Stage a large COPY at its shards' replicas, and publish it by one entry" removes it.

## Now: staged at the replicas, and ingested

Rows go straight to their replicas, under keys of the load's own. The question was how they then become the table's in one
moment. These three were argued, and only the last was built.

- *Write them into the table's indexes with a mark,* which reads skip until it is published. They are written once. But every read
  pays, every live write must look for a hidden row first, and an abort has to sweep the table.
- *Read the staged rows as a second layer,* and fold them in afterwards. There is no pause, but every scan becomes a merge, of as
  many layers as there are loads.
- *Write them aside as sorted files with their final keys, and have RocksDB ingest those* with the store's position, by one edit of
  its manifest. Reads and writes are untouched. The price is that rows are written twice, take twice their room for a while, and
  that the stream waits for a flush at the entry.

Three choices kept it small.

- **Completeness is a count.** With its line's number in its key, a shard's records are a set that only grows. So there are no
  sequence numbers, sending twice is harmless, replicas that each lost different rows can pool them, and the count in the
  publishing entry tells any replica, on any old disk, whether it may go on serving.
- **A foreign key is a record too,** sent to the shard of the key that it refers to. Every check is then local, a table that refers to
  itself included, and live writes are checked by the replicas that apply them, with no memory of them anywhere.
- **Indexes get new ids and keep their storage.** Views, cached rows and the conflict check all go by the id, so they treat a load as
  they treat `TRUNCATE`, and none of them knows of loads. The price is that the table's views start cold.

What went wrong on the way:

- The simulator found at once that a whole view's old partitions went on following the stream for a moment after they had been
  replaced. After a `TRUNCATE` that was harmless. After a load they were asked to retract rows that they had never seen.
- A gateway left a worker out for 10 s after any failed call. One that had only restarted was then not asked to inspect the load, and
  had to copy all its shards again. Now only a call that was waited for in vain counts.

Measured on a shared machine, once each, with one `COPY` of four integer columns through each worker: 6M rows in 21 s on 6 cores, and
24M in 50 s on 12. That is 7 to 8 µs for each replica of a row. The large Lanternpost at scale 10, with 5.2M rows, took 34 s and
then 45 s for its 300 views, and 15 KB of disk for each account (21 KB at the peak). Nothing was run on more than 12 workers.

Not built: a replica that is down at the entry copies the whole of its shards again, where the one table would do.
