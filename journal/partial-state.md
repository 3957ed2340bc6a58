# Counts and rankings exist only for the keys that are read

**The problem.** [Stored tables](stored-tables.md) made misses cheap, but every write kept every one of them, through the one log, whether or not anybody read it.
On the hard site they had four times the rows of the tables, and 78% of their groups summarized one row. A write cost ten times what it did with only the views' indexes,
the leader could never have passed 14,000 a second, and one awkward write suspended a whole table. `d2b08436` is the last commit that has them.

**The decision.** The planner's rewrites stay, but the tables that it makes are *materializations*: they have no rows in the store, and the leader never sees them.
A key is computed when it is read, and kept as an ordinary cell. There are three layers, and each is right without the next.

| | Does | Without it |
|---|---|---|
| Upqueries | compute a batch of keys at one position, from tables or other materializations | |
| Following | patches the held keys from the stream, on each worker that holds them | every change beneath a key would evict it |
| Keepers | compute a heavy key once, at a replica of its shard | every worker would compute it |

Three other designs were simulated and not built. Writers could send deltas for the keys that are kept, but stale reads must then be refused, and for a hot story nearly all are stale.
A change could carry its join partners, but two writes race on the two sides of a join. Rankings could hold upper bounds, but those suit only scores that rise.

## Upqueries

A `Route` says how the rows of a materialization that have some values are found: through which index of which source, in which order of joins. It depends only on the catalog, so a worker makes it once.
The advisor makes the same routes as if any index could be had, and so finds the indexes that are needed and no others.

Routes are run by five small operators that take many keys at once, and tag each row with the key that it is for. So a batch takes a round trip for each level, each key has its own cost,
and one that fails or passes its budget drops out alone. A first-level group is summed at its replica, and only the sum travels.
The alternative was to plan an upquery as a query, and run it on cursors. That would have been less code, but it takes a tree of cursors for each key, and has no place to count a key's cost. It was not built.

- **A ranking's head** has twice the rows that were asked for, and the root of the key's size besides. Rows that fall out of it then seldom leave it short.
- **An order that an index has** is walked once a key has cost 1,024 rows, so the newest rows of a long list do not cost the list.
- **An expression that fails** does so for its key alone. The error might not be the reader's, whose own tests could drop the row. So the statement is run again by a plan with no materialization, which fails only if PostgreSQL could.
  A one-off query cannot take back rows that it has sent. So if its materializations can fail, it computes up to 8 MiB before it sends any, and otherwise takes that plan from the start.

## Transactions

The leader can check only reads of tables. A transaction therefore computes a key itself, over its own writes, and records the lookups that this took. That is exact, and costs what the key does.
Past 16,384 rows it takes the worker's cell, runs its own writes through the operators as if they were the next entry, and records the whole tables beneath. So a block that votes and then reads the front page costs its vote, but conflicts with any other vote.

## Windows

With nothing to derive, a move of the window time was an empty command, which one worker sent four times a second. A session that had seen the log's time then waited 120 ms on average for it, which set the site's 99.9th percentile.
The window time is now a function of the entry: its time, rounded down to 10 ms. Without the rounding every entry would wake every window's operator.

## What went wrong on the way

- An answer was named by the indexes that its program reads. Those of a materialization are not renewed by `TRUNCATE`, so an answer outlived its rows. The name now has the indexes beneath them too.
- A `sum` of a column that had been widened could overflow in groups that another view shared for their count. Such groups now count as ones that can fail.

## What it costs

`9af74a4d` has both designs, and `WEIR_PARTIAL=1` chooses this one. It has no keepers yet. These are single runs on a busy machine, by the commands in [the figures of that time](figures-before-0.4.md#views), with every answer checked.

| | Stored tables | Partial |
|---|--:|--:|
| The hard site, 10,000 accounts: loading it and creating its views, s | 41.3 | 13.9 |
| Processor time for a read at 3,000 a second, with its share of writes, µs | 828 | 608 |
| The p99 of a read, and of a write, ms | 10.8, 33.8 | 14.1, 22.5 |

| Shape | Peak reads/s, stored | Partial | Slowest cold read in ms, stored | Partial |
|---|--:|--:|--:|--:|
| `count` | 116,937 | 100,367 | 38 | 157 |
| `hot-partner` | 99,865 | 128,210 | 52 | 181 |
| `first-page` | 74,176 | 70,798 | 61 | 61 |
| `ranked` | 85,602 | 83,452 | 134 | 167 |
| `charts` | 102,741 | 87,763 | 69 | 782 |
| `merge` | 26,206 | 20,363 | 192 | 170 |
| `ranked-merge` | 36,197 | 33,551 | 40 | 6,167 |

The peaks differ by up to a quarter either way, and so does that of `merge`, which has no materialization. So these runs cannot tell whether a shape has lost a tenth. The cold reads of rankings are what [keepers](keepers.md) were then built for.

The first read of a key costs the rows beneath it, where it used to cost one. For a total, or a ranking of a whole table, that is a scan.

**Not done.** The planner does not merge the sibling groups of different views, and may still choose a ranking that fans out, which is then evicted whenever it does not pay.
[misses-that-grow](misses-that-grow.md) says what merging would save, and how many-to-many joins came to be materialized.
