# Batches of packed fields

**The problem.** A warm fill took 13 µs for one row, 62 for a page of 20 and 127 for a feed of 30 lists, with 95 allocations. A C program over like rows, with its lookups batched, took 1, 3.5 and 7.
Cursors gave a row at a time, so a join looked up one partner, waited for memory four times, and only then learned the next key. Every column became a `Value` on the way, and was packed again at the end.

`scripts/fills` measures it: the worker's whole processor time for a pipelined read, with a million cells. That includes the protocol, the session and the cache of answers.
All runs were on a virtual machine with 32 cores and a load of 50 to 130, in builds without LTO. The same build varied by a third from one run to the next, so trust only large steps.

| µs for a read that is a fill | One row | Page | Feed |
|---|--:|--:|--:|
| Before | 12.5 to 14.1 | 78 to 87 | 142 to 145 |
| Batches of packed fields. Huge pages and fills on the path of the hit came in the same build | 11.8 to 12.8 | 59 to 62 | 111 to 119 |
| And [a table that is prefetched](a-table-to-prefetch.md) | 13.9 to 15.1 | 36 to 37 | 51 to 54 |
| A hit, for comparison | 1.3 to 2.6 | 4.1 to 6.4 | 4.5 to 5.8 |

Those ran one after another, and the third under a profiler. Later three builds ran side by side, with none:

| | One row | Page | Feed |
|---|--:|--:|--:|
| Before | 14.7 to 15.0 | 87 to 99 | 156 to 184 |
| Batches, and the table | 11.8 to 13.1 | 28 to 32 | 44 to 52 |
| And merges by abbreviations, a prefetched plan, and joins that share a round | 11.1 to 13.2 | 27 to 29 | 43 to 46 |
| The fill's share of that, by a profile; the evaluator's | 51%; 38% | 59%; 48% | 67%; 61% |

So a fill now takes about 6, 16 and 29 µs, and the goals of 3, 10 and 20 are **missed**. The last three changes gained about a tenth on pages and feeds, which is within the noise, and were not timed apart.
One program is run again and again here, so prefetching its plan can gain nothing. That rests on a profile of the site, where opening the cursors was 4% of fills.
A test counts allocations: the evaluator now makes at most 11, 12 and 17, and none for a row or a cell.

## Options

- *Keep the stack of values, and have joins read ahead only to prefetch.* Not built. We reckoned 350 ns a row for unpacking, copying and packing, which is the whole goal for a page.
- *Fields that point into the cells.* Nothing would be copied, but each cell must then be pinned, by a count or an epoch, for as long as a portal may stay open. Not built: a row is shorter than two atomic writes are slow.
- *A second, compiled evaluator for the commonest plans.* Not built. Two evaluators must agree on every error and every recorded read.
- **One evaluator, on batches of fields.** A field is eight bytes that say where a value is, in the batch's own copy of the packed bytes. Joins and projections move fields. An expression unpacks only what it reads, and tests of numbers and NULLs
  unpack nothing. A value of over 4 KiB is unpacked once and shared. Chosen.

[We had rejected batches](the-cost-of-a-fill.md#rows-on-a-stack) because a feed takes one row from each list. That was **wrong** about where the batch is: it is the page, above the merge, and the lists' keys, below it.

## How many rows

A fixed size would read past every limit. So a reader says the most rows that it can use, and a join that gives at most one row for each passes that down unchanged. A page of 20 then looks up 20 partners, where it used to fetch 24, and a `LIMIT 1` reads 3 rows, not 12.
Where the number cannot be known, a cursor reads ahead by half of what it has used. An error waits behind the rows before it, so reading ahead fails nobody. With a volatile expression anywhere, nothing is read ahead unless a key is missing.

Three things went wrong:

- A cursor is now asked again straight after a short batch. One that was waiting for a sequence asked for its values twice, and the sequence skipped.
- A batch of 32 KiB needs a lease, so a query failed on a worker with no room, where it used to go a row at a time. Batches are now 4 KiB while memory is short.
- A second round of misses looked 24 rows ahead. That passed the end of a head of 32, and fetched one four times as long: 87 rows for an anti join that had taken 36. It now looks 12 ahead, which are the head's spare rows.

## Several joins at once

A story's author, topic and two counts are all found by the story's columns, but each join waited for the one below. They are now *sides* of one lookup, and their misses share a round: a cold row or page takes 2 rounds where it took 3, and by its plan that story takes 2 where it took 5.
The price is lookups for rows that an earlier side then rules out. Rows that are known to be out are skipped, and once a quarter have been, the sides take turns again.

## Large queries

`scripts/large-queries`, in ms, over a million rows. Weir had three workers, and PostgreSQL 15 had its parallel workers, on the same 8 cores. The store changed between the columns too, and the count, the five groups and the first 20 are its gain alone.

| | Before | Batches | Last | PostgreSQL |
|---|--:|--:|--:|--:|
| `count(*)` | 870 | 146 | 73 | 67 |
| Five groups | 747 | 153 | 102 | 117 |
| 100,000 groups | 2,504 | 1,677 | 1,366 | 348 |
| `count(DISTINCT text)` | 2,891 | 3,215 | 2,581 | 1,834 |
| The first 20 of a sort | 823 | 101 | 108 | 75 |
| A whole sort | 2,905 | 1,705 | 1,410 | 1,963 |
| A page at an offset of 200,000 | 544 | 269 | 224 | 15 |
| A joined page at 50,000 | 235 | 112 | 89 | 102 |
| A join by key | 2,284 | 2,315 | 1,556 | 576 |
| A hash join | 1,529 | 861 | 806 | 253 |
| An anti join | 1,502 | 829 | 795 | 322 |
| The first row of each group | 3,374 | 2,208 | 1,316 | 990 |
| A window function | 3,949 | 3,727 | 1,840 | 960 |
| All rows, in order | 2,656 | 2,500 | 1,983 | 423 |

A sort holds packed rows, and compares sixteen bytes that abbreviate their keys. It kept a B-tree of partitions even if it had no limit, which was 40% of the gateway's time in a profile of five of these queries. Without a limit, the partition is now only the start of the order.
A hash join holds packed rows in chains, where it had a vector for each key.

## What is left

- **Memory.** In the evaluator's share of a one-row fill, half is the wait for three slots and three entries, at about 350 ns each on that machine. See [the cache's table](a-table-to-prefetch.md).
- **Outside the evaluator.** The evaluator is only two fifths of a one-row read, and half of a page. Most pipelined fills wait for a turn, which takes them off the fast path, and a new answer touches fresh pages.
- **Deep pages** are the worst gap, at fifteen times PostgreSQL. An ordered scan with no key merges all shards, and sends every row that the offset then drops.
- **The store sends values.** A scan's rows are unpacked at the replica, encoded, decoded and copied into a batch. Partial groups cost more than rows do, when each page has a group for nearly every row. And the gateway waits for each round of pages before it works on it.
