# A minimum that many rows share

## The problem

In the [third full run](where-the-time-goes.md#the-events), reads of `profile_hits` kept failing. It has the `min` of the votes of an author's stories. That is 0, and a large author has very many stories with 0.

Four workers on one machine show it, with an author of 400,000 stories and 50 votes a second. No worker needs to be lost, which was our first guess. The key was lost and computed again every few seconds, and reads took 4 to over 10 s.

## The causes

1. **A ranking never proved a tie.** When a row with the extreme goes, the next value is looked for in the head of a ranking. If the tie goes on past that head, a later row may be spelled better, as `1.0` and `1.00` are. That was ruled out by the column's type, and a materialization's columns have none.
   So for any `min` or `max` over another view, each row that left a long tie had its whole group computed. The operator fell behind and lost the key. The value now tells whether it has other spellings (`upquery/extremes.rs`).
2. **A key that was being computed asked for itself.** Once a key had lost its extreme in a fill, the operator looked up the group's row at each such change. With no cell yet, that was the same heavy key, at a position where no owner had it.
   The next value now goes with the difference, which needs no row (`operators/groups.rs`). An owner whose first computation is spoiled in this way repeats it at once.
3. **Each loss took a round of lookups,** since the next was asked for only once the last was known. All losses of one value in a flow are now asked for together.

## Figures

Single runs on a busy machine, in windows of 5 s. The first build was optimized, and the others were not.

| | Rows scanned | Heavy keys computed | Slowest read of that author |
|---|--:|--:|--:|
| Before | 3M to 8M | 0 to 4 | 4 s to over 10 |
| With 2 and 3 alone | 4M to 21M | 0 to 2 | 3 s to over 10 |
| With all three, after the first window | about 1,200 | 0 | 10 ms |

We built 2 and 3 first, from reading, and **they made it worse:** the needless computations now ran side by side. Only counting the rows that one vote scanned showed the first cause. That fix was not measured without the other two.
With the view unprepared and as many votes as one client could send, the first read took 3.5 s and three computations. Later ones took 10 ms, also after the loss of a worker.

## What is left

- A long tie of `numeric` or floating values still computes its group for each row that leaves it. So does an extreme of an expression that no index has.
- The ranking is computed at the first loss, and not by `CREATE`. The view's operator is behind for that long.
- A count of the rows that share the extreme would spare nearly all these lookups. It would change the columns of stored materializations.
- Keys that fan out late are still [not prepared](preparing-heavy-keys.md#what-stands-in-the-way).
