# Large queries

**Problem.** Beside PostgreSQL, a deep page took over ten times as long, and 100,000 groups or a hash join three to five.

**What the profiles showed, and what was done.**

- The store unpacked each row only to pack it again. A scan's pages now stay packed.
- A replica made partial groups even when nearly each had one row. It now sends the rows once groups do not reduce them.
- An ordered scan of all shards read about three rows for each that it gave. Its merged pages are now as long as the shards' pages allow.
- Aggregates, hash joins and sorts waited for memory one key at a time. They now look ahead within a batch.
- `DISTINCT` was an aggregate. It now gives each new row at once, and keeps only keys.

**Figures.** `scripts/large-queries`, in ms, over a million rows, on three workers of two threads. Each is one run on 8 busy cores, without link-time optimization.
PostgreSQL ran beside both, so its two figures show the noise. The changes were measured only together.

| | Before | After | PostgreSQL |
|---|--:|--:|--:|
| `count(*)` | 55 | 59 | 45, 32 |
| A few groups | 155 | 197 | 181, 169 |
| 100,000 groups | 1,742 | 1,288 | 362, 323 |
| Distinct values | 2,928 | 2,354 | 1,461, 2,082 |
| A whole sort | 1,649 | 912 | 3,004, 2,373 |
| A deep page | 304 | 106 | 28, 17 |
| A join by key | 2,013 | 1,390 | 602, 673 |
| A hash join | 954 | 837 | 312, 457 |
| An anti join | 848 | 449 | 298, 295 |
| The first of each partition | 1,663 | 819 | 806, 982 |
| A window function | 2,301 | 1,448 | 1,123, 1,141 |
| All rows | 2,597 | 1,673 | 538, 535 |

**What remains** is mostly misses of the processor's cache. A group has two allocations, `count(DISTINCT)` keeps a tree, and a join by key goes through cells.

**With groups in arrays,** 100,000 groups took 728 and 1,199 ms in a plain build, beside 839 and 1,209 for the old code in a guided one. That guided build was twice as fast on a few groups, so this does not measure the change by itself.
A profile of the hash join had a quarter of its time in probing the table, which it does twice for each row. The deep page's time is in the merge of shards, and was left.
