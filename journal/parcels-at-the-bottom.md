# Parcels that land at the bottom

## The problem

On twelve machines a worker spent 45 to 150 core-seconds copying a lost worker's shards, and then 210 to 490 compacting them. A backfill ended the same way.

RocksDB puts an ingested file in the lowest level that meets three conditions. A parcel beside clients met none, so it went to level 0 and was rewritten at each level.

| Condition | What broke it | Now |
|---|---|---|
| No *key* of a higher level is in its range | The stream writes to a shard or an index from the moment that it is owed | The writer withholds those rows in memory, and writes them after the parcel (`store/src/writer/withheld.rs`) |
| No running compaction with a higher output spans it | Each one from level 0 spans everything | A large parcel pauses new ones, and waits up to 20 s for the rest |
| No *file* of that level spans it | Beside clients a parcel had few files, each over all the other shards' | A large part has files of its own |

Also, a file that overlaps an earlier one of the same call puts all later files above itself. A layer of late keys did that to the rest of a parcel, so the layers now come last.

## Why a withheld row may be lost

A row is withheld only in a part that is new, beyond any delivery, and read by nobody. So the disk is empty there, and stays so in a crash. After a restart the pages are read from the position that the disk has, and so include the row.
No saved shard and no finished index lacks one, since it is written before a cursor passes it.

Writers look in an unfinished unique index, and in the only index of a foreign key, so nothing is withheld from those. Withholding also ends for a part when the rows have half of the memory for sorting, or when a large entry writes to it. A load, damage or a restart ends it for all.
The parcel then costs what it did.

## Options

| Option | Verdict |
|---|---|
| `ingest_behind` | Not built. It reserves a level that is never compacted, keeps every tombstone, refuses a second file over the same keys, and refuses a store whose rows have the number 0, as ours do |
| `atomic_replace_range` | Not built. It is not in the C API, and falls back to a range tombstone if a file spans the range |
| Ingest in level 0, and compact straight to the last | Not built. RocksDB takes every file in between that overlaps, and those span the store |
| A column family for each shard | Not built. It changes the format, and every reader of the files |
| Keep the withheld rows on the disk, under another prefix | Not built. It would also help a backfill's later deliveries, by about half (argued). It needs a new format, and a twin for each deletion of a prefix |
| Send the peer's files as they are | Not built. See below |

## Measured

Six workers of two threads on three shared cores, each with 260 MB: 7.7M rows in 14 tables, each with a second index. One client inserts 500 rows a second throughout. The figures are of all workers, from the event until compactions have ended, and include those of the ordinary writes.

| | MB stored | MB compacted, before; after | Core-seconds of compaction, before; after |
|---|--:|--:|--:|
| A worker is lost | 261 | 829, 829; 74, 75 | 19.8, 15.9; 1.6, 1.8 |
| The same, if `INSERT`s filled the store | 189 | 1,190; 1,192 | 24.4; 23.7 |
| An index of 4M rows | 398 | 452; 64 | 11.7; 1.4 |

So a copied byte was written 4.2 times, and now 1.3 times. The second row has no gain, since compactions cut the last level's files by size alone, and those span the places of other shards. After the site's loading, 51 and 84% of the last level of two workers were in files of one part.

A copy is now also packed while its next 512 MB are read, and a backfill is packed on all the threads that the budget for bulk work allows. Neither shows at this size. They are argued from one worker of the twelve, which spent 361 s packing and 366 s reading, never both at once.

## The least that a copy could cost

A copy is not sorted: its pages come in order, and wait in a file until they are packed. In a profile, reading, sending, spilling and packing took about 0.65 µs for an entry on both sides together. LZ4 was a quarter of that, and the spill under a tenth.
Sending whole files would take about 1 ns for a byte, or 0.04 µs for an entry. It would need the sender to keep its files for the length of the copy, to send what lies above them apart, and a second way to copy for parts that have no files of their own.

## A store that compactions have cut

The last level could keep a place for each shard, if its files ended with their parts. RocksDB's C API has only the partitioner of a fixed prefix, which would give every level a file for each of some 5,000 parts.
So one was written in C++, of 45 lines: in the last level, a file of a MiB or more ends with its part. These are one run each, of the store that `INSERT`s filled, on workers of 8 GiB.

| | Files in a last level | MB compacted while filling | MB compacted for a lost worker; core-seconds |
|---|--:|--:|--:|
| As it is | 32 | 3,695 | 1,079; 15.9 |
| With the partitioner | 105 | 3,060 | 580; 8.3 |

Two fifths of that store were in parts too small for a file of their own, so a large store should gain more. **It is not in the product.** It needs a build script and an `unsafe` call, and has not been tried at size, nor with the full tests.
A small `max_compaction_bytes` might keep the cuts that a load has made, with no C++. It would make none in a table that grew by inserts, and was not tried.

## What is left

- **A copy to a store that grew by inserts** is rewritten as before, as above.
- **A backfill's later deliveries** lie over the first and over the stream's rows. There is one every five minutes, or sooner if the disk is short.
- **Staggering** is only by up to 30 s, and only of the deliveries that the clock brings about. The last one comes when the shared scan ends. The budget paces it, and a pipeline waits for its slowest worker, so workers that are slow in turn would be worse than all at once (argued).
- **The writer** does not wait for a delivery, [as before](deliveries-beside-the-stream.md). Withheld rows are written 128 KB at a time.
