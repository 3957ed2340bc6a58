# Copying a shard without a spool

**Partly superseded:** a damaged store is now [rewritten beside itself](bugs/1.8-damaged-stores-wiped.md), and a disk keeps [a reserve](bugs/5.8-failed-load-freezes-cluster.md). Pages are gathered into [sorted files](sorted-files.md).

A new replica must end up exact although writes go on throughout, and the copy may take longer than the
log remembers.

The first plan was the usual one: spool the stream, copy a snapshot from one peer, apply the spool. It was
dropped before it was built. The spool grows with the write rate times the length of the copy, so it needs
a file and a bound of its own; the peer must hold one snapshot all that time; and if either side restarts,
the copy begins again.

Changes carry whole rows, so applying one needs nothing that was there before. The new replica therefore
applies the stream to the shard from the start, and fills in the older rows a page at a time. Each page is
read at the position that the *new replica* has reached, and is written except for the keys that the
stream has touched while it was on its way. Those are right already. The only state is that set of keys,
for one round trip, and a cursor that is durable with the rows. Any replica can give the next page, and a
restart resumes. With the check for touched keys taken out, four of the eight simulated tests fail.

The limit is that a worker more than 30 s behind the others cannot copy until it has caught up, since they
no longer have its position.

Measured once, with real processes on loopback on an overloaded machine, one thread and 128 MiB each, with
no writes meanwhile: a worker restarted on an empty directory copied 4M index rows (607 MB on disk), and
the cluster was healthy, within 15 s, checked every 3 s. The effect on
write latency has not been measured.

## Stale and corrupt disks

A disk that the log has left behind is useless, unless it is the last copy of something. It is left
untouched until, for every shard on it, a peer that is itself sound says that it holds the shard durably.
A corrupt disk takes the same path, but goes on serving what it can read while it waits.

The whole disk is then emptied, not only the shard in which corruption was met. A RocksDB file spans
shards, and deleting a range leaves the file in place for the next compaction to fail on. A column family
for each shard would allow the finer repair, at the price of a memtable each, which 128 MiB does not allow.
Dropping only the damaged files is no simpler: their tombstones go with them, so older rows of *every* shard in
their range would return, and a file of the first level spans nearly all. And a disk that has damaged one
file has not earned trust for the rest. So the store is the unit. That was argued, not measured.

A full disk is neither stale nor corrupt: the writer waits, the worker is marked down, and it catches up
when there is room. Tried once by hand, by filling a worker's file system during a load and then freeing it.
