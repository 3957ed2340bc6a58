# Counts and sums as segments

All figures are single runs on a busy machine.

## The problem

At the full size 38% of a fill's lookups count a story's votes or comments. Each was an upquery, mostly to another worker, and left a cell that an operator had to follow.
The index beneath has 500 million entries, so no worker can [mirror](segments.md) it. The counts themselves have 40 million.

## The design

A *grouping* is a materialization whose key starts with the first column of an index on disk (`store/src/segments/grouping.rs`). It may have a filter, more columns in its key, and any aggregates.
Its segment lies under the id of its primary key, and has the layout of that index. So no reader can tell it from another segment, the one rule decides whether it is held, and whatever drops the index's segments drops it too.

### What is stored

| Option | Bytes for a story (argued) | |
|---|--:|---|
| The count alone | 11 | Each read would have to build the group's state, which flows need. And sums and extremes would need a second way |
| **The materialization's row, less its key** | 22 | Chosen. It is decoded as any index's row is |

That is 0.9 GB for 40 million counts, where the plan had 0.7 for two such. A change unpacks and packs its group, which has not been measured apart: patching all segments took 4% of the workers' time at 2,300 writes a second.

### Who adds them up

| Option | |
|---|---|
| Send the index, and add it up at each worker | 5 GB to each of 40 workers (argued) |
| Have a replica add up a shard for each asker, by the usual lookup | Built first, and it needs no new message. But 40 workers scan the table 40 times, about 3,000 s of a core (argued). And each page of 2,048 rows goes through the serving threads, as [the first loader of indexes](segments.md#loading) did. At 50,000 accounts most reads still went to files after 25 s. It was replaced before it was committed |
| **A replica adds up only its own segment, and a mirror is a copy of that** | Chosen (`group_scan.rs`) |

[Any mirror is now copied so](warming-segments.md#copying-a-mirror), at any later position. At first the copy was one reply of up to 64 MiB. It was taken 64 pages at a time, and the lists that had changed since the asker's position were read through their undos.
A replica that lacks the segment takes the asker's uses for its own, and the asker tries again in 5 s. So the scan happens once the cluster's uses pay for it. The request is new, so a cluster with workers of 0.3 has no mirrors of groups.

The rule for residency went by bytes, and a count by topic has few bytes and many rows. So a load of groups is also charged 16 bytes for each row, and stops at what its uses have paid for. One that is given up triples the price of the next.

### On the spot

A group that no segment or cell has is added up from its resident list, if that has up to 128 rows, or is only counted. It makes no cell, and its answer rests on the list's key.
That counts as a use of the groups' segment too. Otherwise the index would stay resident for the sake of its counts, at twelve times the memory.

### Traps

| Trap | | Planted bug |
|---|---|---|
| An edit is a difference, so one that is taken twice stays wrong for ever | The scan and the copy are at exactly the position from which edits are gathered | `CopyGroupsLate` |
| A `min` or a `max` cannot follow the loss of its value | The group becomes *unknown*, as does one that is large or overflows | `KeepLostExtremeInMirror` |
| Unknown is not absent | It has an entry with no value, and its key is not lent | `TakeUnknownGroupAsAbsent` |
| A window changes with no write | It is no grouping | `MirrorWindow` |
| A row's filter or key fails, so its group cannot be told | The segments are dropped, and no load succeeds while that row lasts | |

`segments/tests/groups.rs` compares resident groups, and those added up on the spot, with a replica's, under random writes, loads and drops. The simulator catches each planted bug at its first seed.

## What it gains

It was measured together with [reading in place](reading-in-place.md#what-it-gains). The figures that are its own are the keys that upqueries compute, from 0.53 a fill to 0.22, and most of the fall in operators' lookups, from 2.5 a write to 0.46.

## What is left

- An unknown group stays so until its segment is loaded again. A table whose greatest values are often deleted or updated slowly loses its segment's use, and is then reloaded.
- Only the primary key of a materialization is served. A list of groups in another order is still a cell.
