# Sampling for joins

## The problem

The planner's guesses tell a lookup from a list, and a list from a table. That is enough for a view with a key. Between two whole tables they say nothing.
`scripts/shop` has 39 queries that nothing had been tuned to: TPC-H's shapes, and what admin pages send. The worst took 600 times as long as in PostgreSQL.

## The choice

Stored statistics need a job, a place in the catalog and a rule for when they are stale. They were not built. Rows are dealt to shards by a hash, so a few shards are a fair sample,
and can be read when the query is planned. Its own tests then run on real rows, so correlated tests and `LIKE` need no model. Only a query that scans takes samples.

| ms, on three workers | Guesses | Samples | PostgreSQL |
|---|--:|--:|--:|
| three deep | 1,106 | 19 | 2 |
| by a partner | 239 | 10 | 1 |
| local volume | 910 | 52 | 35 |
| only one late | 383 | 38 | 51 |
| returns | 263 | 70 | 42 |
| profit | 1,554 | 654 | 395 |

Each is the best of at most three, on a busy machine. The build with samples also had the cursors that were later dropped, so `profit` may be slower now. `scripts/large-queries` runs the same queries.
Samples first made two queries with an `OR` across tables slower, and one timed out. They now count what such an `OR` implies of each table.

## Quadratic plans

`make fuzz ARGS=growth` counts the work of random joins at two sizes. At first 22 of 436 that are linear in PostgreSQL were quadratic. These changes left 13 of 869, and no answer differed:

- An equality that every branch of an `OR` has is a key of the join.
- A probe that must search a table is costed as a scan, even under a limit.
- A product is joined last, and a list becomes a join only if that spares a scan.
- A row's `NOT IN` is hashed, and only rows with NULLs are compared in pairs.

Three causes are known among the rest. Groups by an expression are estimated as one row. A range join under an `OR` seeks on the wrong side. A constant on an indexed column is guessed to find 100 rows, however few values the column has.

## Tried and dropped

Builds alternated, twice each.

| ms | Before | After | Why it was dropped |
|---|--:|--:|---|
| 100,000 groups in arrays, with short keys inside the table | 1,760, 1,884 | 953, 825 | It was wrongly blamed for a failure of the memory test, which then failed without it too. It was not restored, since that test had never passed with it |
| A hash join that probes a batch in such a table | 791, 902 | 980, 954 | No gain |

The first is worth another try. Single runs an hour apart had shown no gain at all, so only alternating runs can be trusted on a busy machine.

## A second round

Groups in arrays were restored, and pass the memory test. On seeds 0 to 39, 16 of 1,143 joins were quadratic. The first three changes left 7, and the rest 2:

- Samples say which columns have few values, and estimate groups by an expression from its columns.
- A hash join can seek by any of several equalities.
- A join of lists that was guessed to be keyed is planned again, by samples, after 16 slices.
- A probe of a column with few values is costed as a search, even under a limit.
- Division by a positive constant needs no guard, and the NULLs that a guard yields are not compared with every row.

Seeds 40 to 79, which had guided nothing, then had 9 of 1,200. Most are [one kind](bugs/new-guarded-subquery-is-quadratic.md), which no choice of joins can mend: the plan itself has the product.

Those two counts are of `3d55d7d9`, whose code was then taken back with that of `22656fb2`: the test `nested_top_ks` no longer ended in time. The rate since is estimated, between the 7 and the 16 in 1,143.
