# Cold reads, in a store that is larger than memory

**Partly superseded:** most cold reads are now [direct](direct-reads.md), and [segments](segments.md) have replaced the chunks.

## The problem

At [full size](on-separate-machines.md) a worker had 18 GB of files and 16 GiB of memory. 5.6 GB went to [resident chunks](resident-chunks.md), and the store was a quarter of its time.
Reading the code with those sizes in mind found four causes.

- **Each cold lookup loaded 8 KB of neighbours,** which is hundreds of small rows, with no help from the filters. A thread rested for as long as its last load had taken, but a half idle worker has always rested. That pays if
  all rows will be resident in the end. Otherwise it costs three lookups each time, and takes the memory of the kernel's cache, which holds rows twice as densely.
- **A segment's chunks were one array.** With tens of thousands, each insert moved them all.
- **RocksDB drops a parcel's file from the kernel's cache as it writes it,** and its C interface cannot turn that off. So after a load each block was first read from the disk, alone.
- **One such read sent all others to another thread for a second.** To find out, a thread opened a file of `/proc` every 5 ms, which was 1% of a worker's time.

## RocksDB's settings

A program of RocksDB alone wrote a quarter of the site's store at scale 20, 11.9 million entries, under each setting. It added four sparse levels and a memtable, and read uniform keys through a cache of 24 MB.
Five settings ran at a time on a busy machine, and one setting's times differed by a third between runs. The program was not kept.

| | MB | Writing, ns an entry | A row; a head of 32, µs | Kept |
|---|--:|--:|--:|---|
| As it was: LZ4, blocks of 4 KiB, filters of whole keys and of first columns | 276 | 225 to 244 | 14 to 17; 19 | |
| Filters of first columns only | 263 | 198 | no clear change | yes |
| That, with blocks of 8 KiB | 254 | 200 to 237 | 16 to 21; 17 to 22 | yes |
| That, with a restart at every 32nd key | 251 | 184 | no clear change | yes |
| Blocks of 8 KiB, with indexes and filters not partitioned | 254 | 194 to 232 | 12 to 16; 14 to 17 | no: once they outgrow the cache, a lookup reads megabytes |
| Blocks of 4 KiB, with `mmap` | 263 | 194 | 19; 21 | no |
| Blocks of 4 KiB, with a dictionary of 8 KB | 258 | 357 | 17; 19 | no |
| Blocks of 4 KiB, with no compression | 499 | 180 | a tenth less at most | no |

An iterator that is used again saved 1 to 5 µs of a list. It was not built: the Rust binding cannot move an iterator's bounds, and one that outlives its request pins memtables. A scan took 105 to 200 ns an entry under every setting.

**A wrong guess** was that some setting would bring a lookup near its roofline, which is about 5 µs to read, decompress and search one block. The rest is spread over dozens of cache misses in every level.
The price of the smaller filters is that the check of a new key reads a block if its first column exists.

With the site's indexes narrowed, the same quarter at scale 15 took 153 MB, at 157 ns an entry.

| LZ4HC | MB | Writing, ns an entry |
|---|--:|--:|
| Level 3 | 133 | 344 |
| **Level 4, a restart at every 32nd key** | 129 | 407 |
| Level 6, the same | 128 | 442 |
| Level 4, blocks of 16 KiB, whose reads were a third dearer | 122 | 340 |

A store of over 1 GiB uses level 4 for parcels and for its last level. A smaller one has no lack of disk, and keeps the quicker writes. Zstandard was not tried.

## What is made resident

A store whose rows could all fit loads neighbours as before. Any other keeps just the keys that a read asked for: one row, or 40 from either end of a list, and more if the read goes on. Once an eighth of the room is taken, a key must miss twice.
The end of a long list is now loaded backwards; before, it was never resident. A segment is a tree of two levels.

One thread, the site's store at scale 20, room for 256 MiB, and Zipf keys. Each pass has 40,000 lookups of each kind, with a rest after each. Both builds ran at once on the same files, once.

| µs | A row | The first 32 | The last 32 | Resident |
|---|--:|--:|--:|--:|
| Neighbours, the first pass | 39 | 35 | 23 | |
| ... the second, with the room full | 5.4 | 12 | 13 | 255 MiB |
| What is asked for, the first pass | 9.8 | 15 | 14 | |
| ... the second | 9.5 | 17 | 16 | 28 MiB |
| Nothing resident | 10 to 13 | 16 to 21 | 17 to 23 | |

So this is a trade. Where the kernel has memory for all the files anyway, as in this run, neighbours are quicker once the room is full. Where it has not, the memory that they take costs reads from the disk, of 100 µs each.

## The disk

- Each file is read once, in order, while the machine has free memory. What that gains was not measured.
- Reads leave the serving thread only when their waits for the disk have outweighed a hop of 10 µs for each.
- A lookup of the worker's own shards was attempted twice before it went to another thread.

`scripts/beyond-memory`, with all these changes together, in one run of each build on a very busy machine:

| Reads a second | With room for all | From the disk | Share |
|---|---|---|--:|
| Before | 25,300; 31,200; 43,600 | 10,800; 12,200; 16,000 | 39% |
| After | 34,600; 53,100; 44,600 | 18,200; 15,500; 17,100 | 38% |

**The goal of 60% is still missed.** The earlier guess, that filters did not stay in the cache, explained little. Nor is the disk the limit: it gave 63,000 random reads a second to 16 threads.
A profile put a sixth of the worker's time in `pread`, and a fifth in waking and switching threads. Only reads that need no thread, as by `io_uring`, would spare that, and RocksDB's C interface has none.
