# The first rows of a join, without holding the join

**Superseded** by [pulling answers](pulling-answers.md). `3a4b18c` has this design.

## The problem

"The newest 25 stories, with their authors" is a top-k over a join. Compiled plainly it holds every
story and every author, to show 25. The limit cannot simply move below the join, because an inner join
may drop rows, and a foreign key that says it will not is seldom declared. We saw this on reading
Lanternpost's views, two of which have the shape.

These options were weighed by argument; only the last was built.

| Option | Why not, or why |
|---|---|
| Push the limit below left joins only | Misses the common case, the inner join to an author. |
| Keep twice the limit and hope | Noria's way with deletes. It can be wrong. |
| A leaf whose length grows on demand | A length in the key of every operator on the way, and several cells for one row's key. |
| **Fixed rungs** | The same operators over a short prefix, a prefix 16 times as long, and the whole leaf. No other operator changes, and the rungs share their right sides. |

## The rule

A rung is enough if its prefix is all there is, or if at least `k` of its rows sort *strictly* before the
prefix's last. Strictly, because ties break by the whole joined row, which the leaf cannot see.

The first idea was to stay on a higher rung until the lower had rows to spare. But rungs can differ in
which failing rows they meet, so two copies of a partition could then disagree. Now the rung that is *shown*
depends on the data alone, and only the letting go of the higher one waits.

A key whose join drops most rows pays up to two more rounds of upqueries on a miss.

## Relatives

- A timeline, ordered by the join's right side, keeps the first `k` of each partner, if that order has no ties.
- `min` and `max` over a table are joins to a first row, so they hold three values and not all.
- A top-k over a count, like the front page, has no such trick: it is kept as a [summary](summaries.md).
