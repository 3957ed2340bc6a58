# Work in bulk at full size

[Sorted files](sorted-files.md) had been measured on three workers and 3 million rows. Lanternpost has 50 workers and 3 billion. Most of what follows was found by reading the code with those numbers in mind.

| Found | Done | What that gained by itself |
|---|---|---|
| A scan that is slower than the inserts never ends | A page ends at the next row of a *baseline*, an older snapshot of its source. A last key for each shard was the first idea, but a list in the middle of a table can grow too | The simulator's wait went back from 270 s to 90 |
| RocksDB rewrites each file of its last level that has sequence numbers, and every ingested file has one. So all that was loaded was due to be written again ten minutes later | Only files with several numbers or with tombstones are rewritten | Read in RocksDB's source, and not measured |
| Writes stop at 36 files in level 0, and one parcel can have more | The limits are raised by a parcel's files | Not measured |
| Each backfill could spill an eighth of the free disk, and 35 at once filled a real one | All share a quarter | |
| A lone copy got half of a worker's rate, at worst 8 MB/s | One pace for all its copies, by its cores | |
| A copy's pages come in order, and were sorted; one thread made each parcel | They are spilled as they come; shards are dealt to all cores | With both, see the refill below |
| Loads of neighbouring ids overlapped, since each file spanned shards | An idle worker gives each large shard of an index its own files | 69% of the site's ingested files went to the last level. Compaction was still a quarter to a third of the work |
| Staged chunks were compressed at every flush and compaction, by three replicas | Their gateway compresses them once | Nothing for random digits. With the last change, 7 to 12% of loading the site |

## Measured

Three workers of two threads on eight cores, 3 million rows, no other client, and all the changes together. The old build ran twice, and the new once.

| | Rows for a second of processor, before | After | Seconds, before | After |
|---|--:|--:|--:|--:|
| `COPY` | 200,000; 204,000 | 195,000 | 7.4; 7.4 | 6.8 |
| One index | 226,000; 231,000 | 252,000 | 3.5; 3.6 | 2.7 |
| Three indexes | 384,000; 393,000 | 436,000 | 6.4; 7.2 | 4.3 |
| Refilling a worker | 491,000 | 1,032,000 | 16.3 | 7.2 |

The receiver went from 37 MB for a second of its processor to 93. Beside a writer only the refill [gained clearly](figures-before-0.4.md#loads-indexes-and-the-disk), and one `DELETE` of two took twice as long, for no known reason. A third was cut short by the limit on the run.

**A wrong guess** was that a backfill's convoys would stay together if they waited for a worker that is storing its rows. On 50 real workers they fell apart all the same, since workers could group the indexes of one entry differently.

## Not built

- **Staging outside RocksDB** would spare about 15% of a `COPY`. But a restarted replica would lose all its chunks, and not ten seconds' worth, so a rolling restart would fail a long load.
- **Senders that build the files.** That would take a receiver past 150 MB/s. But under writes every ingested file lands in level 0, so they must be large, and a sender would have to hold a session for each.
- **Cutting compactions' files at each index.** A sparse file of small indexes, merged with 32 large ones, is much of the compaction that is left. But every compaction would then write hundreds of files.

## Reads from a real disk

`scripts/beyond-memory`: one worker of two threads, 1.3 GB of rows in lists of ten, Zipf keys and 64 connections. Other programs were using the same disk.

| | Reads a second, in three runs in a row | The worker's processor, s |
|---|---|--:|
| 8 GiB | 29,600; 38,000; 39,600 | 44 |
| 128 MiB, and the kernel's cache | 25,800; 30,400; 25,000 | 35 |
| 128 MiB, with the files dropped from that ten times a second | 14,500; 15,100; 13,800 | 61 |

That is about 40% of the rate, against a goal of 60%. A read took 175 µs of processor, where it took 52. It read 8 KB from the disk on average, hits included, for a list of 2 KB. The guess is that filters and
indexes of files do not stay in so small a cache. Nothing was changed. A first run showed no difference at all, because `pgbench`'s own Zipf generator was the limit.
[Later work](cold-reads.md#the-disk) showed that guess to be mostly wrong.

## Beside clients

In the full run a backfill made 560,000 rows a second beside a light load, and ten times that without it. Its share was of one thread, however many a worker had. And a convoy goes at its slowest worker's pace:
with a few hundred reads in a window, chance alone makes over 1% of them late somewhere among fifty workers, at nearly any time. That second cause was argued, and not measured.

The share is now of all threads but one, and lateness must pass what chance explains. Besides, a backfill's scan no longer makes rows resident, piles are not copied as they grow, and the smallest page has more rows.
`scripts/bulk` with four threads, each build twice and alternately, with all of those together:

| | Seconds, before | After | Rows for a second of processor, before | After | Longest write beside it, ms, before | After |
|---|---|---|---|---|---|---|
| `COPY` | 11.0; 11.8 | 8.8; 9.2 | 119,000; 115,000 | 140,000; 116,000 | 18; 16 | 25; 38 |
| One index | 11.7; 11.7 | 5.4; 5.4 | 177,000; 179,000 | 260,000; 224,000 | 16; 11 | 36; 15 |

With two threads, where the share is as it was, one index went from 183,000 to 219,000, and a worker's peak from 436 MiB to 290. Compaction, of staged chunks and of the parcel, is over a third of a `COPY`.

A lost worker's shards each go to another worker, and a shard has one page on its way, so its copy was bound to the round trip. A page now has up to 2 MB, and not 256 KB. That has not been measured over a real network.
To go by the last report of the disk's room, and not measure it for each page, spared a hop. It was undone, since a copy then went on for a moment after its disk had filled.

The one large shard of the full run had the `NULL` key of an index on `comments (parent_id)`, which is two fifths of all comments, and held their bodies. A key's rows are still never divided, and shards are placed by count and not by size.

In one run of `scripts/bulk`, while the machine's load was over 300, a write to another table waited 55 s during the three indexes. It did not recur, and the cause is not known. A guess is that compactions, which have a low priority, were starved until RocksDB stopped writes.

A way for that to happen was found later, by reading. A parcel is delivered while the stream stands still, and begins with a flush. RocksDB makes a flush wait while level 0 is nearly full, so for a compaction, which has a low priority.
Deliveries wait for a backlog to clear, but several could all look before the first added its files, and small ones did not raise the limits. That flush no longer waits, and any parcel that meets a backlog raises them.
A test in `store-rocks/src/parcel.rs` delivers parcels while compactions are held still. The stall itself was never reproduced, so this may not have been its cause.

## One long key

In the second full run the last shard took two minutes longer than the others to rebuild. One thread packed each shard of an index, however large, and LZ4HC is slow on text.
Rows that came in order are now cut among all cores. That has not been measured at size. The shard is as large as it was. These were argued, and not built:

| | Why not |
|---|---|
| Leave NULL keys out of Weir's own indexes | The site's is also read for `GROUP BY parent_id`, and a view that is keyed by the column can be read with `IS NULL`. Plans and upqueries would each need a second way, by a scan or by another index |
| Spread the NULL key over all shards | Scans, portions and transactions' own writes all rely on a value's being in one shard. A short list of NULLs, as for `deleted_at IS NULL AND owner = $1`, would ask every shard, unless the next column chose it. That last form is the one to try |
| Place shards by size | It evens the disks only after the backfill that fills them, and those workers would then serve half their share of lookups |

## What is left of a `COPY`

A third is flushes and compactions, and a sixth each is parsing and staging. LZ4 takes three times as long in that third as for the parcel itself, so the rows are compressed about four times at each replica.
In the backfill of one index, no function has over 8%, and over a quarter is the runtime, the log and messages, while the work yields.
