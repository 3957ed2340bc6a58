# Spreading NULL over all shards

An index was sharded by its first column alone. Two in five of the site's comments have no parent, so one shard held those in two indexes. It was the last to be [copied](copying-a-large-shard.md) and to be backfilled in every [full run](where-the-time-goes.md), and its three disks were the fullest.

The site at 10,000 accounts has NULL first in eight indexes. Weir made them all for views, and no read of the site asks for the NULL key.

## Options

| Option | |
|---|---|
| Leave NULL out of the indexes that Weir makes | It would save their bytes too. But a view's NULL key, and a whole read of a materialization, would need another plan. Declared indexes would gain nothing. Argued |
| Spread it, and tell the planner and the upqueries | About thirty files assume that a key has one shard, and several of those assumptions are in no type: a group is whole when its lookup ends, a shard's share of an upquery has whole lists. A parameter may be NULL, so every plan would pay. Argued |
| Spread it, and merge every read of it in order | The reader would get each row and apply the selection itself, so a count would send 80,000 rows where it sends 32 groups. Argued |
| **Spread it, and read its parts one after another** | Chosen (`store/src/spread.rs`) |

The last works because no reader of pages needs the index's order. They need rows that share leading columns to come together, and a hash of the second column keeps that. So the store's client can show the old picture: the NULL key is one list, and belongs to the shard of NULL. The planner, the upqueries and the conflict check did not change. A replica refuses a plain lookup of such a key, so a path that went around the client would fail, and not give a part for the whole.

Ordered reads use the merge that a range with no key already had. A key of NULL and a second column is still one lookup.

## Who remembers it

A field of the index was the first plan. But an index's definition is copied in some twenty places, by loads, rewrites, restores and migrations that step back. One copy with the wrong flag over old rows would give wrong answers, silently.
So the cluster's state has the set of spread *storages*, and decides when the log first sees one (`cluster/src/spread.rs`). DDL and backups know nothing of it, and a restore spreads what it makes.

A column that is `NOT NULL` then is not spread, which keeps scans of most indexes as they were. Nor is an index with `NULLS NOT DISTINCT`, since a load looks for duplicates within one shard.
That was the trap: three paths give that clause to storage that exists. They are a spare index, an implicit twin, and the cutover from PostgreSQL. Each now makes a new index, and a migration that tried anyway would be refused.

No segment holds a spread NULL. A cell caches its head, as for any key that is not resident.

## Measured

The site at 10,000 accounts on 12 workers, with 64 shards. The figures are the bytes of keys and values in each shard, over the mean:

| | Median | Second largest | Largest |
|---|--:|--:|--:|
| Before | 0.95 | 1.89 | 3.25 |
| After | 0.98 | 1.38 | 1.90 |

What is left is popular keys, and at least six indexes whose first column has only a few common values. One has 9,951 of its 10,000 rows in one shard.
The site's lookups did not rise: 31,175 for 9,000 reads and 1,800 writes, and 32,756 before.

An index on a column that is NULL in 2 of 3 million rows was built by 16 workers in 5.3 and 5.6 s, against 27.5 and 21.7. That build also had the one budget for bulk work, and the two gains were not measured apart.

A table of 200,000 rows, of which 80,000 have no parent, on 32 shards:

| A read of the NULL key | Lookups before | After |
|---|--:|--:|
| Its first page, cold | 1 | 32 |
| The same 200 times, with an insert before each | 0 | 0 |
| With the second column | 1 | 1 |
| All its rows in order | 29 | about 1,000 |

So a cold read of the NULL key costs what one with no key does, and needs every shard to be up.

## Tests

The store's model runs with most rows NULL, through splits and random faults. The scene `mostly-null` compares seventeen reads with the same reads of a plain copy, and catches each of seven planted bugs. Its first version missed three, since the planner scanned no spread index whole, and kept the expression that can fail out of its index. The fuzzer makes most values NULL from seed 1,000,000,000.
