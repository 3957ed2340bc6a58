# Counts and rankings are tables, changed in the same entry as the write

**The problem.** A miss must not count a video's likes, or rank a topic's videos. So the counts must be stored, and an index by (topic, likes). That index lives
on other shards than the likes do, and it must be exact at every position, since a read joins it to other tables there.

## Who works out the change

| | Work for one like | Reading your own write | After a crash |
|---|---|---|---|
| Each replica of the ranking follows the stream, with its own map of counts | once for each replica of each order | at once | each map is one more state to copy and repair |
| The counting shard sends its changes on through the tree | once, and coalesced | after another trip through the tree | a second stream, with its own positions and failover |
| **The writer derives it, and it goes in the same entry** | a lookup or two at the gateway | at once | nothing new: they are tables |

The first two were the proposals. **Neither was built, so this choice is argued and not measured.** The third won because it adds no protocol. A stored
table has shards, replicas, indexes, snapshots and repair because every table has, and a transaction that reads one records its keys as it would any other's.

Its costs are real. A write waits for one round of lookups for each level of stored tables above it. The log carries the stored rows, before and after, to
every worker. And every writer of a hot count would conflict with every other.

## Hot counts

The gateway sends the rows that it went by. They are not reads: if one has changed, the leader runs the same pure function again on the newer row, which it
has because it saw it go by. This is [redoing at the leader](redoing-at-the-leader.md), for derived rows. The changes of one entry to one row become one.

The leader has no store, so two questions cannot be redone: the next `min` when the least row goes, and which rows refer to a changed one. Those are
ordinary reads, and conflict.

## When a write cannot be followed

A change to one row may change thousands of stored rows, or make an expression fail. Refusing the write would let a view fail it. So the stored table is
*suspended* in the same entry, views fall back on a plan without it, and it is built again after a pause that doubles. That makes a stored table a cache in
the strict sense: losing it costs time only. To keep this rare, a ranking joins only tables with the same primary key, and no join is stored whose
many-to-one partner is a count.

## Building

One procedure builds a new table, a suspended one, and one whose source was truncated or bulk loaded. Writers keep the table in step from the start, so the
error in each row stays the same, and a builder can measure it at one snapshot and add it at any later one. Only two builders adding the same error would do
harm, and the leader refuses the second.

- We first corrected a `min` by replacing it if its row had not changed since it was measured. A hot group's row always has, so the build would never have
  ended. A correction now looks the value up, as a delete does.
- An independent reading found three wrong answers in the first version. A group that lost its rows between the pass over the stored table and the pass over
  its source was in neither list, so both are now listed at one snapshot. The leader could redo a join with a row of a table that had since been truncated.
  And a `min` whose filter failed was stored as NULL.
- Creating the 300 views of the site, at 20,000 accounts on 5 cores, takes 105 s where the first design took 12. We blamed the throttle, which took a build's
  own corrections for clients' writes. That was a bug, but mending it only brought the time down from 160 s. The rest is work: the workers are busy throughout, and
  each reads 12 million rows. Every view waits for its own tables, and each table is a pass over its source and a write of every group through the log.

## What it does not do

Every group is stored, not only the heavy ones. Sibling aggregates that differ by a filter each have a table; sibling rankings that differ by a constant share
one. A large `COPY` or a `TRUNCATE` has the tables above it built again in full.
