# What compaction rewrote

RocksDB's compactions were the largest single cost after a load or a backfill: about five times the flushes, and they went on
after the statement had returned. Its event log showed why. Few of the rewritten rows had anything to do with the writes.

- **Every flush spanned all the indexes.** Each batch writes the store's position, which was at the lowest key. New indexes have
  the highest ids, and staged loads were higher still. A compaction out of level 0 takes every file of the next level between the
  first key and the last, so filling one index rewrote all the others.
- **That level held up to 256 MiB, and was rewritten after every four files, however small.** There is a flush every 10 s, and a
  load adds up to five files. One worker of the large site wrote 1,300 of its 1,800 compacted MB in this way.
- **Files of the last level were written again** as soon as the snapshots that had kept some of their rows were gone: 15%.

## How it was measured

One worker's calls of its engine were recorded, with their times, and played again at several times the speed under each setting. Two
records are real. *Site* is `lanternpost load --views 300 --scale 2` and 40 s of traffic, with 434 MB flushed. *Load* is the first 16M
rows that a worker stored in `lanternpost shapes --shapes first-page --scale 4`, with 312 MB flushed. The tool was not kept.

Each figure is one run, on a 32-core machine at a load of 20 to 50. Compactions that fall behind merge more at once, so the same
setting gave up to a quarter more or fewer bytes from run to run. Smaller differences mean nothing.

| | Site: MB compacted | Seconds | Load: MB compacted | Seconds |
|---|---|---|---|---|
| As it was | 1,823 | 47 | 2,262 | 80 |
| Eight files in level 0, not four * | 1,169 | 28 | 2,164 | 73 |
| A first level of 32 MiB, with files of 4 * | 1,007 | 24 | 1,441 | 49 |
| A first level of 8 MiB, with files of 2 * | 963 | 24 | 1,466 | 48 |
| The records moved, and nothing else | 1,076 | 24 | 1,324 | 39 |
| The records moved, 16 MiB, files of 4 * | 716 | 16 | 1,107 | 34 |
| The records moved, 64 MiB, files of 4 * | 874 | 22 | 825 | 28 |
| **The records moved, 32 MiB, files of 8** * | 760 to 854 | 16 to 19 | 1,077 to 1,349 | 31 to 37 |
| That, with files cut at every 256th index | 761 | 17 | 1,268 | 37 |
| That, with files cut at every index | 527 | 13 | 1,086 | 34 |
| That, with no filters in the last level | 814 | 16 | | |
| That, with only the last level compressed | 1,341 | 16 | | |
| That, with blocks of 8 KiB | 1,049 | 21 | | |

\* The last level's files also wait ten minutes before they are written again only to drop what snapshots had kept.

Moving the records helps only while older indexes are not being written too. The smaller first level helps in any case. Two made-up
records show that: 6M rows, and then writes spread evenly over them, with reads of cold lists of 8 to 16 rows between. These six ran together.

| | MB compacted | Seconds | Disk: peak, end (MB) | A cold row; a list; backwards (µs) |
|---|---|---|---|---|
| 1,000 rows/s for 2,000 s, as it was | 3,261 | 51 | 462, 238 | 39, 54, 82 |
| ... now | 1,905 | 31 | 333, 252 | 37, 55, 82 |
| ... universal compaction | 3,034 | 45 | 523, 233 | 34, 54, 81 |
| 20,000 rows/s for 400 s, as it was | 2,640 | 42 | 576, 399 | 50, 77, 104 |
| ... now | 1,947 | 31 | 404, 319 | 49, 74, 99 |
| ... universal compaction | 1,455 | 22 | 585, 454 | 47, 77, 101 |

## What was kept

The records now lie between the newest index and the newest load (`crates/store/src/keys.rs`), which changed the store's format. The first
level is 32 MiB. Its files are 8 MiB, and larger further down, and a node with more memory keeps more of them open. And the last level waits.

On real clusters of three workers, side by side, the site's load and views took 122 s of compaction before and 70 s after (4,885 and
2,848 MB), beside 24 s of flushes. A minute of 8,000 reads and 200 writes a second then took 9 s and 3 s. Read latency was the same.

The prices: the stores were 12% larger after that load, probably because rows that are written fewer times keep their sequence
numbers. Rows that were deleted one by one may take their room for ten minutes longer. A dropped index does not, since `reclaim` compacts
it as before. And most stores have one more level. An earlier run of the slower made-up record had lists 25% dearer, perhaps for that. The run
above did not.

## What was not

- **Universal compaction** won only under heavy writes. It needs twice the room, and can give back a dropped index only by rewriting the whole
  store. It also stopped the load's replay for good: it will not compact an ingested file of one range deletion while a snapshot is older,
  and level 0 stayed full. On a real node the snapshot would have expired, after half a minute or more.
- **A file for each index** saves another 20 to 35% of the bytes. But the site then has 860 to 1,200 files in place of 60, each made with an
  fsync, and a small node keeps only 512 open.
- **Deleting a staged load by whole files.** Its compaction only reads, and was 7% of the time in the run that was looked at. It is also unsafe as it stands, since
  the file with the tombstone may go before the rows that it covers.
- **One iterator for a backward scan.** The site's backward scans cost about as much as its forward ones, since a list of up to four rows needs only one. It was not tried.

A wrong guess was that a row's own cost could be cut. Compression, the largest part, is about a sixth of it, and the rest is spread thinly.
What counts is how often a row is written again: on the site that was four times after its flush, and is now about two. Less would take
backfills that sort all their rows first, and loads that are staged outside the tree. Neither was built, and no store of over 600 MB was tried.

## After a load

With parcels, compaction is still a sixth to a third of loading the site. The event log showed why. A file that a compaction has made can span the keys where a later parcel belongs, and that parcel must then lie above it.
Those in level 0 are merged with each other several times while they wait. Each of these was one run of `lanternpost load --views 300 --one-migration` on one worker, on a busy machine, and none was kept.

| Seconds of compaction | Scale 20 | Scale 15 |
|---|--:|--:|
| As it is | 31 | 9 |
| While a load is staged, a first level of 512 MiB that takes eight files at once (`5eedd993`) | 45 | |
| Compactions of at most 50 MB | | 14 |
| Files cut at every index | | 10 |

The first was meant to spare the staged chunks, and did nothing for `COPY` either. It left no level between 0 and the last, so parcels had nowhere to lie apart, and the last level was rewritten again and again.
