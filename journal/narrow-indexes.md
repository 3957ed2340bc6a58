# What an index stores

Every index had whole rows, and its values repeated its keys. The site of 315 views took 58 to 71 KB for an account, with three replicas. The goal was 20, and then 15.

## Two changes

**A value lacks the columns of its key** (`types/src/packed/codec.rs`). A column is left out only if its key gives back the very bytes, which is not so for a
numeric's scale or a long text. A row of a table of votes now has a value of one byte. Decoding restores the packed row, so nothing above the store changed.

**An index that Weir makes holds only the columns that are read through it** (`exec/src/planner/held.rs`). Advice is planned as if indexes were whole, and they
are then cut to what the plans use. To let width enter the planner's search would have multiplied its choices. An index that a user makes stays whole, since nothing says what it will be asked.

When a new view needs more columns, a wider index is backfilled and then replaces the old one. To rewrite the old one in place would save room for a while, but every read would
have to know which shards were done. A one-off query may use a narrow index too, and looks the rest up by the primary key. An update that changes no column of a narrow index writes nothing to it.

## Measured

The site at scale 1: 10,000 accounts on four workers, loaded and then read. Stored tables were deleted at the same time, and the three gains were not measured apart.

The workers' files took 29.3 KB for an account, 90 s after the last read. Of one worker's 71 MB, 42 were live entries (16.7 KB for an account), and about 10 were dropped indexes that were too small to compact.
The other 19.5 were old copies of the catalog, which snapshots had kept while 315 views were made. Those do not grow with the accounts, and are due to be compacted after ten minutes.

In an earlier run, one worker's 1.9 million live entries were written as one file under each setting:

| Setting | MB | KB for an account | Time to write |
|---|--:|--:|--:|
| No compression | 77.6 | 31.1 | 0.34 s |
| **LZ4, blocks of 4 KiB, Bloom filter** | 40.7 | 16.3 | 0.46 s |
| Ribbon filter | 40.1 | 16.0 | 0.75 s |
| Blocks of 16 KiB | 38.1 | 15.2 | 0.41 s |
| LZ4HC | 35.6 | 14.2 | 1.14 s |
| LZ4HC, blocks of 16 KiB | 31.0 | 12.4 | 1.54 s |

The setting stays. Larger blocks make each cold read decompress four times as much, and LZ4HC triples the cost of writing a file, while processor time is scarcer than disk.
Zstandard was not tried. Seven indexes that hold long texts are 43% of the uncompressed bytes. To look long texts up by the primary key
would reach 15 KB, at a round trip more for each miss.

## Only the columns that are read

An index used to hold every column that any plan through it might want, including the plan for when a materialization fails. It now holds those that the usual plans read.
The hard site's files at 100,000 accounts went from 625 MB to 561 MB. The number of secondary indexes stayed at 114.
Two lists lost a covering index: a cold miss of `domain_stories` went from 11 lookups to 28, and the hottest key of `tag_jobs` from 2 to 36.

**Not built:** an index that leaves out NULL keys. The NULL key of `comments (parent_id)` holds every top comment, in one shard.
