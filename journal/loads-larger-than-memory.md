# Loads larger than memory

A `COPY` was one transaction, held in memory: with 1 GiB, 500,000 rows failed. It has to stay atomic. The backfill's
mechanism cannot stage it, because that rests on being able to read any lost row again from the table, and these rows
exist nowhere else. So they go through the log, for durability, and the question is how to hide them until the end.

- *Mark each staged row with its load,* in the table's own indexes, and have every read skip unpublished marks. The cost is that
  of the load alone. But it touches every read, an abort leaves rows to sweep, and a write of the same key must find the hidden row.
  This was argued, not built.
- *Fill a twin of the table and swap their indexes,* chosen. The twin is a table like any other, so constraints, recovery and shard
  moves need no new code, and `TRUNCATE` is the same swap with nothing in the twin. The price is that old rows are copied too.
  So it is used only for a `COPY` that would otherwise fail.

At first any write to the table meanwhile failed the load, with a `40001` that a lone statement must never get. Now the gateway
keeps those writes from the stream and copies them into the twin before each batch, and wins the last race by
[precedence](precedence.md).

Measured once, on three workers of one thread on a machine at a load of over 100: 3M rows of four columns in 42 s, with no
node above 190 MB resident, and their `TRUNCATE` in 3 ms. Batches go one at a time and to every worker, so this does not grow
with the cluster. Loading at that scale wants rows sent straight to their shards and flushed there before the swap, which is not built.
