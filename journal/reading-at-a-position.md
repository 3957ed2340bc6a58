# Reading the store at a position

Upqueries, one-off queries, transactions and backfills all need the rows as of one exact position,
usually a few milliseconds old and sometimes many seconds. There were three ways to get them.

1. **Versioned keys.** Each write adds a version; a read seeks to the newest one at or before its
   position; a compaction filter drops the old ones.
2. **Newest rows, corrected from the stream's window.** Read the present, then undo the changes since.
3. **Retained snapshots.** Take a RocksDB snapshot after each entry that touches this worker, and keep
   it for 30 s.

Only the third was built. The second was ruled out by argument: a lookup filters, sums or takes the
first k at the store, so the undoing would have to happen row by row inside every scan, against an
index of the window kept per table index, and a long scan would need a long window in memory. The first
is what RocksDB does inside anyway, with its sequence numbers. What was in doubt was whether it stands
tens of thousands of live snapshots.

## Measured

One thread, release build, one run each, on a shared 32-core machine whose load average rose to 74, so
differences under about 40% are noise. A table of 2M rows of about 50 bytes with two indexes, written in
scattered order, page cache warm. Time in background compaction is not counted. The code is
`crates/store/src/testing/measurements.rs`.

| Rows applied a second | Snapshots dropped at once | All retained |
|---|---|---|
| 50 rows an entry (40,000 snapshots), 42 MiB budget | 339k | 367k |
| the same, 512 MiB budget | 395k | 279k |
| 1 row an entry (60,000 snapshots), ascending keys | 186k | 187k |
| rows of shards that are not here | | 6,800k |

Resident memory was 12 to 13 MB higher after the runs that retained 40,000 snapshots, about 300 bytes each.

Lookups a second, uniform keys, with 30,000 snapshots retained, across which one hot row was updated
30,000 times:

| | 42 MiB, newest | oldest | 512 MiB, newest | oldest |
|---|---|---|---|---|
| one row | 47k | 78k | 98k | 130k |
| absent row | 425k | 547k | 419k | 458k |
| ten rows by prefix | 29k | 41k | 34k | 37k |
| absent prefix | 230k | 255k | 206k | 165k |
| the hot row | 791k | 195k | 803k | 211k |
| ten rows, one of them the hot row | 59k | 50k | 57k | 58k |
| one row by a seek, as versioned keys would | 67k | | 107k | |

## What it shows

- Retaining snapshots costs nothing that these runs can tell from noise, except that a very hot row read
  at a very old position is four times slower, and still faster than an ordinary row.
- A wrong guess: that versioned keys would lose badly on point reads, because a seek is much dearer than
  a get. With a bloom filter on the first column, and rows that mostly miss the caches, the two cost the
  same. The get does seem to win for absent keys, about two to one, and every insert checks one.
- So snapshots won on simplicity more than on speed: no version in the key, no garbage collection of our
  own, and a delete is a delete.

The price is that snapshots do not survive a restart. A restarted replica has only the positions that it
replays, and readers go to another. A transaction that stays open for more than 30 s while writes go on,
or whose replicas have all restarted, gets `72000`. A paged scan avoids the first by telling every worker,
each 5 s, to keep its position.
