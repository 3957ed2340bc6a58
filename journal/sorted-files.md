# Rows in bulk reach the engine as sorted files

A row of a `COPY`, a backfill or a copied shard went through a memtable, and was then rewritten at each level. A load's rows did that twice: once staged, and once in the table.
The goal was 250,000 rows for a second of processor, on all nodes with three replicas.

## The design

- **One inflow** (`store/src/inflow/`) takes the pages of backfills and of copied shards. It sorts them in bounded memory, spilling runs, and ingests one parcel.
- **The stream goes on meanwhile.** The writer remembers the keys that it writes where rows are yet to come, and those are left out. A key that is written after the parcel
  has passed it goes into a later layer of the parcel. To stop the stream while a parcel is made was the simple way, and would have stalled every read for seconds.
  To ingest beneath all levels, as RocksDB can, would have needed every tombstone to be kept for ever.
- **A load stages chunks** of 64 KB, not rows. They are sorted once, for the check and the parcel alike, and no key is looked up past the end of the table.
- **Indexes that are declared together share one scan.**

## Measured

Three workers of two threads and 2 GiB on eight reserved cores; 3 million rows of three `bigint`s and 30 hexadecimal digits. Processor time is that of all nodes until compactions have ended.
One run each, with no other client. `scripts/bulk` is the same but for a writer beside it, to which the work yields, and gives [lower figures](figures-before-0.4.md#loads-indexes-and-the-disk).

| Rows for a second of processor | `COPY` | One index | Three indexes at once |
|---|--:|--:|--:|
| Before | 59,500 | 82,800 | 66,800 |
| Sorted files, chunks, a shared scan, and [shorter values](narrow-indexes.md) | 125,900 | 193,800 | 220,600 |
| And files cut at each kind of key, and fields of `COPY` not copied | 164,100 | 217,100 | 335,200 |

**A wrong guess** was that ingested files would never be compacted. Compaction was still half the cost of an index. The file that held the newest index also held the store's records,
whose keys come after all indexes, so it overlapped every later one. Files are now cut where the first byte changes, and a backfill causes no compaction.

What is left of a `COPY`: a sixth is the kernel's zeroing of fresh pages, and a seventh is LZ4, since chunks are compressed when flushed and again as the parcel.

## Refilling a worker

An empty worker copied 669 MB of files, 15 million entries, in 13.8 s. That took 15.4 s of its own processor, so 43 MB/s for a core against a goal of 150, and 11 s of its peers'.
It costs about a microsecond for each entry, whatever its size. Only whole files could be much faster. They would need files that end at each shard of each index, which are hundreds of thousands,
or a receiver that has all the sender's shards. That was not built. Nothing is fetched while a parcel is written, and overlapping the two would shorten the wait, though not the work.

## Tried for ordinary writes

On the site at 8,000 writes a second, applying takes about 65 µs for a write on all nodes, with compaction. The memtable's skip list is 18 of those. A hint for each shard of each index
took an insert from 2.0-2.5 µs to 1.6-2.3 where half the indexes rise, and did nothing for random keys, in a program of RocksDB alone. It took up to 18% more memory, and was not kept.
