# Joins without equality

**Problem.** Three ordinary queries took time in proportion to the pairs of their rows: `NOT EXISTS` with a range on another indexed column, a join on `= ANY` or `IN (a, b)`, and a join on `BETWEEN`.

**Options.**

- *Counts of rows.* They would choose better between two methods, but for the last two queries both methods were quadratic. Cached programs would also come to depend on the data.
- *An index probe for each range.* An index is sharded by the hash of its first column, so each probe would ask every shard.
- *A hash join that can seek.* Chosen. Its key gets one more part: a range, the elements of a left array, or those of a right one. It needs no index. The condition stays in the residual, so a seek can only skip pairs, and a bound whose computation fails is simply not used.

A few left rows should not read a whole table, so `key = ANY (array)` is also tried as lookups of the array's distinct elements.

`NOT EXISTS` was a wrong guess: a probe was costed by its first row, as if every left row had a partner. One that scans with no key and no bound is now costed in full.

`exec/tests/exec/growth.rs` counts rows read and fuel at 500 and 2,000 rows, and demands less than six times the work.

**Left.** A range join holds its right side in memory. An outer join of points to the intervals that contain them has only one bound, and still tries half of the pairs.
