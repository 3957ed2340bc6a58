# The rule of upkeep

**Following a key never costs more, between two real reads, than computing it again.**

Figures are counts from single runs on a busy machine. A *row* is the unit of cost, in which a lookup is 16.

## The problem

Applications other than the site slowed down the longer they ran. Six small scripts showed why, and four had one root: no key was charged for its own upkeep when it arose.

- A cell paid its operator's *mean* cost for a row, capped at a quarter of its price, and only after the work had been done.
- An operator that looked up its own old row, to follow a `min`, counted as a reader. Such a key was never dropped.
- A key that passed the filter by chance was looked up like any other, by an upquery, and then kept.
- The only remedy was rent, which evicted a whole operator. It took a pass over all cells, and had credits, debts, fines and doublings.

## What it is now

| A cost | Is paid by | When |
|---|---|---|
| The lookups for a row whose key is known | That key. They wait in its account until the flow is idle, and are let go only if the key can afford them (`operators/accounts.rs`) | Before they are made |
| Patches, and rows below a ranking's floor | That key (`Cell::pays`) | At its next change |
| All else: gates, referrers, ticks of a window, rows that reach no key | The keys of a shape together. Each read of one pays off its price. Once they owe what they all cost, they all go (`Followed::pays`) | At the batch |

A key with no cell can afford nothing, which mends the false positives without touching the filter. A refused lookup makes the row *unknown*, as a failed one always did, so no new way to be wrong was added.

So the bound is two prices: one for a key's own changes, and one as its share. A shape adds 1,024 rows, for making the graph again. One batch may overshoot.
A key or a shape that was followed in vain backs off: its misses must cost what it lost, times 4 for each try in a row, up to 64 (`admission/backoff.rs`). That one table replaced debts, fines and tolls.

## Options

| For the shared cost | |
|---|---|
| A clock for each operator, which each cell compares with its last read | Exact, but finding the unread cells takes a pass over the cache, 25 times a second for one cheap key of a busy operator. Argued |
| Periods, in which each key's first read renews its price | No pass. But a shape with few keys dies out by chance, and slots need a period. Argued |
| **One unpaid sum for each shape, which any read reduces** | Built. A hit has only its version's slot, so the price is six bits there, as a power of two. The sum is written only while it is not zero, so about twice a batch |

| For the lookups | |
|---|---|
| Judge each as it is asked | The first half of 500 are on their way before the key is known to be too dear. Argued |
| Project from the mean of the first answers | One popular story's count would condemn the front page. Argued, and changed before it ran |
| **Hold all, try two, project from the cheapest, and let go as many as the mean allows** | Built |

A cell is judged by what it had cost *before* the present batch. That batch's cost is sunk, and a hot count that takes a hundred patches in one batch is read before the next.
A read used to forgive any sum, which [broke the rule at many writes a second](workers-apart.md#the-rule-of-upkeep-at-many-writes).

## What each change gains

| Script | Before | Now | By |
|---|--:|--:|---|
| Unread minimums, rows for a write after 2,000 | 1,873 | 27 | Own lookups are no reads; accounts |
| Forty views that hold another key: keys computed by one write; lookups | 39; 7,641 | 1; 3 | Accounts |
| A parent of 500 groups moves, over computing both keys (about 16,000 rows) | 212,921 | 19,921 | Accounts |
| A partner whose key comes from two tables, rows for a write | 39,360 | 1,336 | Racing both lists (`plan/src/route/referrers.rs`). The rule alone left it at 739 times the key's cost |
| The next minimum of a filtered group, lookups | 802 | 1 | A second head of 1,024 rows. The rule alone changed nothing |
| A sum of sums, rows read for a write | 603 | 12 | A stand-in. The rule alone changed nothing |

The last three were expected to yield to the rule too. **That was a wrong guess:** their keys are read after each write, so they do pay, and only needed cheaper ways.

`weir/tests/upkeep.rs` makes 24 views at random, reads each key once, and goes on writing. Operators' rows for a write, in rounds of 500:

| Seed; workers | |
|---|---|
| 1; 1 | 216, 95, 66, 46, 28, 14, 9, 7, 0.4 |
| 2; 1 | 230, 125, 117, 95, 70, 51, 32, 26, 17, 15, 10, 10, 7, 0.6 |
| 3; 5 | 350, 161, 97, 77, 54, 30, 16, 10, 5, 2, 0 |

The tail is longer than the keys that were read explain. It is the inner groups that flows looked up and kept: each has a price of its own, mostly the 128 rows of any miss, and drains by the same rule.

### A stand-in for an inner group

A sum of sums needs the inner group's difference, and whether that group is there before and after. So the group of its first four rows takes its place (`operators/stand_in.rs`): while that has a row, so has the real one.
It is only for counts, and sums of integers that cannot be NULL. Floats round, and a nullable sum can become NULL while its group has rows.
The operators' model passed with it, and then also with a bug put in: the model's columns had no type, so no group had ever had a stand-in. With types and a test of its own, it catches a skipped comparison of the other parts, and skipped earlier differences.
The other way was to weigh the outer group by the inner counts, so that no lookup is needed at all. That changes the state of materializations that catalogs already have.

## What stands in the way

- An unread key rides free on the shared cost for as long as others of its shape are read. Its own changes still drop it.
- The next extreme is found in the first 1,024 rows of an unfiltered ranking. A filter that none of those passes still computes the group.
- Finding referrers is a shared cost, although a gate may know the one key that it is for. One such write can cost an operator 64,000 rows beyond its cells' worth.
