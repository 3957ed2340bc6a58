# Reading RocksDB's files directly

## The problem

In the [full run's](on-separate-machines.md#run-5-the-full-run-again) profile the store was 36% of a worker's time. Six of those points were compactions, and about half of the rest was inside RocksDB.
No function had over 1.5%: an iterator is built for each level, and each takes a dozen cache misses to ask a filter. [No setting](cold-reads.md#rocksdbs-settings) had changed that.
The roofline is about 5 µs, to read, check, decompress and search one block.

## Options

| | |
|---|---|
| Iterators that are used again, and pinned indexes and filters | Argued from the profile: 2 to 5 points, and memory would grow with the data |
| An engine of our own | Argued. It would need its own compaction, recovery, and handling of full disks |
| **A reader of our own for RocksDB's files** | Built, in `store-rocks/src/direct/`. RocksDB still writes everything, and reads whatever this declines |

It needs no sequence numbers. If the last write to a span is both in the files and visible to the snapshot, the files' newest version is the answer. So the engine remembers the first 16 bytes of each key
since the flush before last, and a scan passes to RocksDB around such a key. The price is a second reader of a format that is not ours, and a call of RocksDB's hash by its C++ name.
RocksDB's version is pinned, and `tests/direct.rs` fails if a flushed row is left to it.

A serving thread reads with `RWF_NOWAIT`. If the kernel lacks the block, the disk is started on it, and the request tries again twice, after the thread's other tasks. Only then does it go to another thread.

## Measured

One thread read the site's store at scale 25, which had 64 million entries in 442 files, after 30 s of writes. Keys were drawn by entry, the files were in the kernel's cache, and nothing was resident.
The two ways alternated in one program, which was not kept. The machine's load was about 150, and the build had no link-time optimization.

| µs | A row | A neighbouring list, mostly absent | The first 32 of a list | The last 32 | A scan, ns an entry |
|---|--:|--:|--:|--:|--:|
| RocksDB | 32; 34 | 16; 18 | 44; 47 | 52; 47 | 137; 121 |
| Directly | 26; 12 | 4.0; 1.6 | 29; 12 | 28; 13 | 152; 53 |
| RocksDB, at a quieter time | 22; 24 | 11; 11 | 29; 29 | 40; 42 | 153; 139 |
| Directly, when every block was cached at its first read | 14 to 16 | 2 | 16 to 17 | 15 to 18 | 72 to 90 |

The first of each pair in the second row met a burst of other work. To cache every block was a seventh of the profile, since each was decompressed into cold memory. One is now kept at its second read.

On one of twelve real workers, with the full size's data for each, a lookup's whole cost in the store was as follows, at three rates each. Other changes came with this one.

| | µs | The store's share of the worker | RocksDB's |
|---|---|---|---|
| Before, with a guided build | 28; 33; 36 | 38 to 42% | 22 to 25% |
| After, with an unguided one | 16; 22; 22 | 29 to 32% | 2 to 3% |

That is four times the roofline. Decompression and the search among resident chunks now lead, with 2 and 1.4 points.

A shortened `scripts/beyond-memory` ran once with each build, the old one guided. From the disk it gave 14,000 to 27,000 reads a second before, and 14,000 to 17,000 after, for 180 and 120 µs of processor each.
So **the rate did not rise.** The two serving threads now spend a quarter of their time in the kernel, mostly to start the disk, which sixteen other threads did on spare cores.
The runs with room for all were spoiled, as their files were evicted from the kernel's cache, so the share of the rate is not known. The retries were not measured apart.

## The compactions in that profile

Ten minutes after a load, each file of the last level with several sequence numbers was written again, with LZ4HC, in case it held old versions. A compaction of ingested files makes such files, and they hold none.
Now 32 of a file's blocks are read first, and it is rewritten only if that would free 3%. We told the cause from the thread and the rate. The later profiles have no such work, with either build, so they do not confirm it.

## Not built

- **Blocks of 4 KiB** would spare about a tenth of a lookup, for 4% more disk and twice the index in memory.
- **A list that has just been written** still goes to RocksDB, whose own cache is now colder. So do all keys that share their first 13 bytes with it.
- **Copying a shard as compressed blocks** would need a writer of these files as well. It is the only way that we see to 150 MB/s for a core.
