# Aggregates that depend only on their rows

A view's aggregate is updated by additions and retractions, filled from a store that merges pages, and
split across partitions. If those paths can give different answers, two workers disagree about a key,
and a retraction downstream misses the row that it should cancel. So the rule is that an accumulator's
value is a function of its multiset of rows. Three things break that rule in a plain running sum.

**Floats.** `1e300 + 0.1 - 1e300` is 0, so a running sum never recovers from a large row that has gone.

| Option | Verdict |
|---|---|
| A running `f64`, compensated or not | Depends on order. Argued, not tried. |
| Fixed point in 128 bits | Fast, but loses small values and overflows on large ones. Argued. |
| A long binary accumulator | Exact, and should be the fastest exact way, but it is about 270 bytes a group and a partial sum needs a value type of its own to travel in. Argued. |
| Each float as the decimal that it exactly is | Exact, and a partial sum is an ordinary `numeric`. Chosen. |

Measured, in nanoseconds for one call, as the best of seven runs of 200,000 in a release build on a
busy 32-core machine:

| `sum` of | update | finish |
|---|---|---|
| integers | 8 | 47 |
| `numeric` with two decimals | 29 | 125 |
| floats | 382 | 889 |

So a float costs about fifty times an integer. That was accepted because counters and scores are
integers; if sums of floats turn out to be hot, the long accumulator is the next step. The other price is
that the last digit can differ from PostgreSQL's, which rounds at every row.

**NaN and the infinities** cannot be subtracted again, so they are counted beside the sum.

**Scale.** `sum` of `1.5` and `2.000` is `3.500`, and must go back to `1.5` when the second row goes. The
terms are counted by scale, and the result takes the greatest scale still present.

`min`, `max` and the ordered aggregates keep a sorted multiset, with ties broken by identity rather than by
arrival. Property tests check that retracting, merging and splitting all agree with recomputing.
