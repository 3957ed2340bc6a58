# What a held key costs

## The problem

With more keys in use than fit in memory, bytes per key decide the miss ratio. The aim was about 150
bytes for a key of a count view. **It was missed by a factor of four.**

## Measured

`tests/dataflow/costs.rs` counts what the allocator is asked for, plus 16 bytes a block, for rows of
integers. Where there are two figures, they are for hash tables nearly full and just doubled.

| Bytes a key | Count | One row | Row with a count |
|---|---|---|---|
| Cells inside hash tables | 598 to 857 | 502 to 761 | 1,042 to 1,597 |
| Cells side by side, a hash table of their places | 594 | 498 | 1,033 |
| Now: groups boxed, and counting their spellings | 662 | 454 | 1,057 |
| What the graph now reports | 679 | 575 | 1,154 |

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

## Eviction

New keys go on probation, and join a clock of established keys if they are read again, so a scan does
not flush the cache. That alone failed its second test: with 70 established keys gone cold in a cache of
100, a new hot set of 70 never got in, since each key was evicted before its second read. A small table
of the hashes of keys that failed probation lets those in at once when they return.

## Not tried

Small integers for keys inside the graph; packed rows in leaves; no join cell where both sides have the
view's key and one row; charging shared strings once.
