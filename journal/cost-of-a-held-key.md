# What a held key costs

**Superseded** by [pulling answers](pulling-answers.md). `3a4b18c` has this design.

## The problem

With more keys in use than fit in memory, bytes per key decide the miss ratio. The aim was about 150
bytes for a key of a count view. Cells missed it by a factor of four, and dropping them met it.

## What cells cost

`tests/dataflow/costs.rs` counts what the allocator is asked for, plus 16 bytes a block, for rows of
integers. Where there are two figures, they are for hash tables nearly full and just doubled.

| Bytes a key | Count | One row | Row with a count |
|---|---|---|---|
| Cells inside hash tables | 598 to 857 | 502 to 761 | 1,042 to 1,597 |
| Cells side by side, a hash table of their places | 594 | 498 | 1,033 |
| Groups boxed, and counting their spellings | 662 | 454 | 1,057 |
| What the graph reports | 679 | 575 | 1,154 |

The wrong guess was that the cost would be the data. It is the bookkeeping: a key is 32 bytes and is
stored in the leaf, its group, the output and the eviction queue; a value is 24; a two-column row is 80
with its header; and each of those sits in a slot with counts of its own. Boxing groups took 60 bytes
from every leaf of rows and gave about 50 to every leaf of counts.

Lanternpost's keyed views, on a small made-up data set, ran from 0.7 KB a key (a count of followers) to
8 KB (six unread replies, from nine upqueries). The graph reported 1.0 to 1.5 times what was allocated,
because a row or a string that several operators share is charged to each. That errs on the safe side.

The count is right by construction: all state is built of one map type whose values can change only
inside a call that weighs them before and after. Every random run ends by evicting all, and finding zero.

For a story with its vote count and 100,000 keys held, in a release build on a machine that was
overloaded at the time, so as upper bounds: a hit 0.2 µs, a vote on a hole 0.12 µs, a vote on a held story
5 µs, a fill 9 µs, an eviction 4 µs. The profile is flat; hash probes lead it.

## Freezing

Cells exist so that a change can be applied, and most held keys are never changed. Making cells smaller
could gain a small factor; a key without them costs only its answer.

| Option | Verdict |
|---|---|
| Packed rows in leaves, keys as small integers, no cell for a join on a unique key | Each operator gets a second representation, and a key still keeps all its ingredients. Argued. |
| Keep only answers, and evict on any change | The hot keys are the ones being written, and would always miss. Argued. |
| Answers checked on each read against a table of last-changed positions | No reverse index, but collisions end a key's life within seconds under steady writes. Argued. |
| **Live keys as before, and frozen ones with a tripwire on each leaf key that they consulted** | One new method on an operator. A key that a change evicts comes back live, and stays so while it is read. |

| Bytes a key, of 100,000 read once | Count | One row | Row with a count |
|---|---|---|---|
| Allocated, the 4,096 newest being live | 129 | 122 | 176 |
| Reported | 124 | 120 | 165 |

Lanternpost's keyed views, 20,000 accounts, three workers, 4,000 reads a second, one run each. The runs were
short, so many of the misses that remain are of keys never read before.

| `--view-memory` | Keys on a worker, before | after | Miss ratio, before | after |
|---|---|---|---|---|
| 6 MiB | 1,794 | 14,941 | 56% | 36% |
| 16 MiB | 4,987 | 31,846, none yet evicted | 46% | 27% |

Those runs gave live keys a third of the memory. With an eighth, at 6 MiB, there were 18,730 keys and 32% missed,
so an eighth it is. That was a later build on a quieter machine, and heavier writes would favour live keys more.

A tripwire names its view, so an update of a column that the view does not read, or of a row that it filters
out, crosses none. The price: the first write to a frozen key costs its next reader a miss; a hit on one unpacks
its rows, until 256 of those bring it back to life; and freezing adds to the cost of a fill. Keys of views
with a window on the clock are never frozen. With a join's first partner left without a tripwire, the random
test fails at seed 15.

## Eviction

New keys go on probation, and join a clock of established keys if they are read again, so a scan does
not flush the cache. That alone failed its second test: with 70 established keys gone cold in a cache of
100, a new hot set of 70 never got in, since each key was evicted before its second read. A small table
of the hashes of keys that failed probation lets those in at once when they return.

## Not tried

Making live keys smaller, by the first option above. Applying a change to a frozen count in place.
