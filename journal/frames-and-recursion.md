# Window frames, recursion and grouping sets

## Windows

**Problem.** The binder lowered `lag`, `first_value` and a partition's aggregate to a join of the plan so far with a copy of itself. Each call doubled the plan, ten were refused, and a running total could not be said at all.

**Decision.** `Plan::Window` appends the values of all the calls that share a window, and sorts once. An aggregate slides: the accumulators were already exact under retraction, so a frame costs the rows that enter and leave it. Forty `lag`s now read the table once (`exec/tests/exec/growth.rs`).

- *Numberings stay top-ks.* A bound on `row_number` becomes a limit, which is how the first rows of each group are read from an index.
- *Using the operator for everything would have lost two things.* A view's `sum(x) OVER (PARTITION BY k)` was a stored aggregate, and `count(*) OVER ()` beside a `LIMIT` streamed. The operator holds the partition. So the planner turns such calls back into a join, over a copy of the input from which other windows are removed. That keeps the growth linear.
- *Neighbours by lookup* used to recognize the binder's self-join. It now starts from the operator, which is shorter. A view that is restored from a backup of 0.1 keeps its join, and gives the right rows, but numbers its whole partition until it is replaced.

**Found on the way.** Comparing every combination of mode, edges and exclusion with PostgreSQL 15 found one bug here: renumbering columns missed the expressions of a `RANGE` frame. It also found that PostgreSQL's `last_value` is NULL for `ROWS ... 1 PRECEDING EXCLUDE TIES` when the row before is a tie, though its `array_agg` shows rows in that frame. Weir gives the last of those rows.

## Recursion

**Decision.** Semi-naive evaluation, with the working table passed to the step as one more parameter. The step is then planned like the right side of a join, so it gets lookups, batched upqueries and advice on indexes with no further code.

A key can be tested on the seed alone only if each row inherits that column, and rows with different values never meet. `Plan::inherited` traces that through the step. A limit or a window that is not partitioned by the column ends the trace, and so does reading the working table twice through an inner `WITH`.

- *Magic sets* could serve a key that is not inherited, by a second recursion upwards. Not built: a thread's root or story is inherited, and `EXPLAIN` says when a key is not.
- *Order.* Applications rely on PostgreSQL's breadth-first order, and on a `LIMIT` ending an endless recursion. A hidden column for the depth gives both, since the operator is known to yield rows in that order.

## Grouping sets

A union of one aggregate for each set. One aggregate over a cross join with the sets would read the input once, but a view could not store it, and an empty input would lose its grand total.
