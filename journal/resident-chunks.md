# Resident chunks

**Superseded:** [segments](segments.md) have replaced the chunks, whose code is in `71981ead`. Before that, [cold-reads](cold-reads.md) changed what was loaded, and when reads leave a serving thread.

## The problem

With no stored tables, every miss and every follower leans on the store's reads. A cold row took 10 µs and a cold list 46, counting 64 rows
took 113 µs, and `count(*)` took 16 times as long as in PostgreSQL.

The first guess was that our own code was the cost: every row was unpacked whole, projected into a new row, and hashed into its group. The plan was
to mend that, reuse RocksDB's iterators, and batch point reads. Only the first of those was built. After it, a profile of
`measurements::reading` put about nine tenths of a lookup inside RocksDB, **even when every block was in its cache**, and spread thinly: the skip list, a
filter, an index and a data block for each level, and 200 ns for each row that its merging iterator steps over. Those are cache misses in a chain, at up to 400 ns each on these VMs.
Making an iterator was a small part.

## Options

| Option | What became of it |
|---|---|
| Reuse iterators between lookups | Not built. The Rust binding cannot move an iterator's upper bound, and one without a bound can walk through a whole dropped index. It might have saved a quarter. |
| `MultiGet` | Not built. It helps only point reads, and most upqueries are lists. |
| A larger block cache | Measured: 42 MiB against 1 GiB changed a row from 14.9 to 10.2 µs, a head of 32 from 36 to 32, and a scan not at all. |
| Whole shards of an index in memory | Argued. It is all or nothing for an index, and of a large one only the recent ids are hot. |
| **Chunks: all the rows between two keys, merged and packed, patched by each write** | Built, in `store-rocks/src/resident/`. |

A chunk is inside the engine because every change passes there, so none can be missed, and it is thrown away with its database. The price is that the
simulator, whose engine is in memory, does not exercise it. `tests/resident.rs` compares it with that engine instead, from two threads, under writes, parcels and eviction.

A chunk never changes. A write makes a new one, and the old is kept for a moment, because followers read exactly what has just been written, at the position before.
A chunk that is patched 32 times and not read is dropped. When memory is full, room is made for only a two-hundredth of it each second, which bounds what loading can waste.

## Measured

One thread, 2M rows of about 50 bytes in lists of 64, uniform keys, a release build without LTO or huge pages, single runs on a busy machine. The second of two passes of 100,000 lookups, in µs:

| | RocksDB | Room for a tenth | Room for all |
|---|--:|--:|--:|
| One row | 10.2 | 10.7 | 8.1, still loading |
| No row | 2.9 | 2.3 | 0.6 |
| No list | 7.4 | 7.6 | 0.5 |
| The first 32 of a list | 35.7 | 30.3 | 6.9 |
| The last 32 | 50.9 | 49.7 | 7.4 |
| A count of 64 | 47.6 | 44.8 | 7.9 |
| A filtered sum of 64 | 50.8 | 53.4 | 12.0 |

So a cache that is too small costs nothing that these runs can tell, and loading makes the first pass up to half as slow again. What is left of a resident lookup is about half
memory latency, in the search for the chunk and in its first touch. The roofline of about 1 µs needs lookups batched and prefetched, which was not built.

On a cluster of six one-thread workers on 8 cores, with 1.9M rows in lists of 32, 4 MiB for views and uniform keys from `pgbench`. The reads are the workers' processor time in µs, in two rounds of 4 s. The scans are in ms, three in a row.

| | A row | The last 20 of a list | `count(*)` | A filtered sum |
|---|---|---|---|---|
| Before | 78; 75 | 106; 92 | 595; 565; 482 | 666; 608; 580 |
| Wanted columns only, and chunks | 73; 60 | 73; 56 | 236; 280; 230 | 379; 362; 308 |
| And scans spread, and requests batched | 86; 69 | 71; 48 | 156; 137; 124 | 175; 149; 199 |
| With everyone's other changes, at `9ad77859` | 38; 38 | 37; 30 | cached | 257; 242; cached |

The last sum is slower than the one above it. Scans there spread later (see below), but the runs were single and the machine busier, so the cause is not known.

## What was wrong at first

- A load was kept only if its *segment*, one shard of an index, had had no write since the snapshot. With 32 shards and thousands of writes a second every entry touches every segment, so the hottest
  indexes would never have been loaded. A segment now remembers its last 128 writes, and only a write to the chunk's own keys refuses it.
- `count(*)` still evaluated a projection of the primary key for each row, which nothing read. Columns that no aggregate reads are now left undecoded.

## Reads that wait for a disk

A read from the kernel's cache costs less than a hop to another thread, and a read from a disk must not be made on a serving thread. RocksDB can be told to read only its own cache, but
always doing so would send every block from the kernel's cache through the pool. `preadv2` with `RWF_NOWAIT` would be exact, and cannot be had through RocksDB's C interface.
So a read that takes over 100 µs asks the kernel whether its thread has read from a disk. If so, serving threads keep to RocksDB's cache for the next second, and the other lookups have 16 threads.
That was [measured later](bulk-at-full-size.md#reads-from-a-real-disk).

## Scans, and requests

A scan of all shards went through one request at a time to each worker, and preferred the local one. It now spreads over all replicas and their threads once a request has run out of budget.
The first version (`9252c74d`) took any lookup that resumed as a sign of that, and began with batches of one. Over a link with 300 ms of delay, the simulator's `slow-scan` then never ended.
Work is now dealt again whenever a worker runs out, so a far one is left with little.

Small requests gather while the last batch to that worker is unanswered, as in Nagle's algorithm. **No gain was measured:** in the run above each link carried only about 1,000 requests a second, and there were 1.28 writes
for each request with it and without it. It can matter only above about one request for each round trip. It delays nothing on an idle link.
