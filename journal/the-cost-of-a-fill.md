# What a fill costs, and who waits for it

**Partly superseded** by [batches of packed fields](batches-of-packed-fields.md): rows now move in batches.

**The problem.** Once answers were pulled, a feed still cost 180 to 400 µs a read, against a guess of 30. A cheap view beside it had a p99 of 11 to 66 ms. And a
whole site ran at a tenth of its speed for its first half minute. We timed the fills of each view, and profiled the hard 300-view site and the two merges.

The figures here are from 8-core VMs whose speed drifts twofold within minutes, and on which a lookup in a large hash table takes about 0.5 µs. So shares of a profile and
counts decided, and no step was timed on its own. [The figures of that time](figures-before-0.4.md#fills-and-queries) have the sum of them.

## Rows on a stack

Each cursor allocated the row that it gave, so a feed made about 200. Three ways to avoid that:

- *Batches of columns,* as in analytic engines. A fill wants 20 rows from 40 lists, so a batch would hold one row.
- *A buffer in each cursor, lent to its parent.* A join would copy both sides, and each of a feed's lists would need a buffer.
- **One stack of values, lent downwards.** A join adds columns where the row lies, and a filter pops it. Only a sort, a hash table or a waiting probe allocates. Chosen.

A merge now replaces the top of its heap instead of popping and pushing, since the next row mostly comes from the same list. Making, copying and dropping rows went from 24% of a
profile of the feed shape to about 10%, though the two profiles are of different machines. A whole fill is now about a third. The rest is the kernel, compaction, writes and cold cells.

## A version is a number

A dependency was a counted pointer. Taking one and dropping one each wrote to a cold line of memory, 56 times for a feed. A hit also looked each cell up again now and then, to keep it
from being evicted. Now a version is a slot in one dense array and a count (`views/src/version.rs`), and a hit marks the slot. The price is that an answer no longer learns *where*
a version ended, only that it has.

We first meant to keep the position of each slot's last change, in place of a count. An eviction would then have to name a position, and could name one that an answer had already passed.

## Sibling lookups

One view, a count of the unread stories in a feed, took 34% of the time of all fills, with 0.5% of them. It looked up `(account, story)` 1,228 times, and each absent row was an upquery and a cell.
"Has this viewer marked each of these?" is in nearly every application. Now the third such lookup reads the viewer's list instead (`exec/src/cursor/siblings.rs`). That view went from
1,228 cells to 25, and from 34% to 8%. It is decided as the query runs: the planner cannot tell that one lookup will be followed by many.

## Rounds

A miss used to be computed by the task of its connection, so a hit waited for the misses of all other connections on its thread.

- *A baton for each thread,* passed from fill to fill. Not built: a pipelined read that holds it is not polled while its client is slow, and would stop everybody.
- **Rounds.** A task lets about a quarter of a millisecond of fills through, by their usual cost, and yields to the sockets before the next. Nobody holds anything. Chosen.

Views first took turns, which gave a view of long computations a thousand times the fuel of one of counts. They now get equal fuel. At saturation that lowers the site's median
from 31 ms to 9 and raises its p99 from 112 ms to 700, since the whole backlog gathers at the costliest view. So a read that joins a short queue is not shed for 10 s.

Two things still held a thread. A fill whose upqueries were all answered from the local disk never paused, so requests now cost fuel. And one row's expression cannot pause at all. A fill that
meets such a row is dropped and run again on another thread. Handing the runtime's thread over (`block_in_place`) would also cover one-off queries, but nothing would bound the threads. [A later design](work-aside.md) covers both.

## The first half minute

The site's reads teach it about 25 orders. For 30 s it served a fifteenth of its later hits.

**Our guess was wrong.** We took the wasteful reads to be the load, with the builds that would cure them yielding to those very reads, and gave such builds a larger share. That changed nothing. A profile showed
reads with 3.5% of the time and builds with most of the rest: 24 builds ran at once, each in nine lanes, and each lane kept to the share *by itself*. Reads had a p99 of 5 s.

Now a worker learns two reads at a time, and its builds send their corrections in turn. One worker's hits in the first 12 s went from 4,461 to 85,009. Learning takes longer, over a minute on that site.
The larger share stayed, for large tables, where a wasteful read can cost seconds. We have not measured it there. Both the order and the pace were [changed again](learning-by-waste.md).

A second stampede came from the catalog. Each step of a build changes it, and a read that had waited for a costly fill then found its plan outdated and computed the answer alone. It now plans again, and shares the next fill.

## Wide changes

A write to a row that over 256 stored rows refer to suspended their table, and ordinary traffic did that on both sites. But following a change is always cheaper than building the table again, *once*. What matters
is how often it comes. So a write may now change 4,096 rows, and a token bucket for each table suspends it only if that goes on (`worker/src/migration/fan_out.rs`).

## Huge pages

We first tried them on a drifting VM, got 1.22 and 0.97 times the rate, and **wrongly** gave them up. Run side by side on one larger machine, with the cores swapped between runs, they gave:

| Reads/s | `merge` | `first-page` | `count` |
|---|--:|--:|--:|
| Small pages | 38,358 | 99,531 | 219,265 |
| Small pages, kept for a second once freed | 35,298 | 100,972 | 169,116 |
| Huge pages, kept likewise | 49,739; 53,694 | 123,772; 108,547 | 214,555; 224,319 |

A feed looks at some sixty cells, scattered over a gigabyte, and in a virtual machine each miss of the TLB walks two sets of page tables. `count` was near the limit of the load generator.
A node with at least 512 MiB then had them, and kept freed ones for 100 ms. A smaller one could not afford their grain. They went with the [change of allocator](bugs/new-gaps-in-the-heap-pass-memory.md).

## What did not help

- **Keeping a hit's reply as it is sent** was the plan for hits. Writing the packed row straight to the wire needs no second copy, and now takes about 13% of a pipelined hit.

## What is left

No one thing. On the site about a quarter of the time is RocksDB, a seventh the cells' hash table, and a tenth each the allocator, the kernel and values. Grace seldom helps a session: its floor rises with every cold cell that
it reads, since such a cell is known to be true only from its fetch. So a costly hot key is computed again for nearly every change beneath it.
