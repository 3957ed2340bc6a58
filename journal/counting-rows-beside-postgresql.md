# Counting rows beside PostgreSQL

**The problem.** Statements that ORMs send scanned whole tables where PostgreSQL reads a few rows. Their answers were right, so no test saw it, and each case was found by hand.
The fuzzer's test of growth finds only quadratic joins of whole tables.

**The test.** `make fuzz ARGS=cost` has five well-indexed tables with skewed keys, at 3,000 posts and at 24,000. A statement is one of 34 ways to choose rows, in one of 29 shapes.
It is *costly* if Weir's stores read over ten times the rows of PostgreSQL's scans at the larger size, where those count as at least ten. It *grows faster* if that gap also at least doubles from the smaller size.

**A wrong guess.** The first version took the cheaper of two autocommit runs, to leave out a cold read. It found 13 of 200 costly, and whole scans that read no row: the answer was cached.
Any write to the table would bring the scan back. So statements now run in a transaction that has written, which takes no cached answer, and the repeated run is a figure of its own.

## The first figures

These are of `71981ead`, before any tuning, with `--cost 60 --view-memory 16MiB`. It is one run, of two minutes, on a busy machine.
**Of 3,000 statements, 628 (21%) are costly, and 541 grow faster.** 88 (2.9%) stay costly when repeated with no write between; 61 of those are writes, which no cache serves. No answer differed. The goal is one in a hundred.

| Kind | Costly | Grow faster | The worst: rows in Weir, and in PostgreSQL | Likely cause |
|---|--:|--:|--:|---|
| `($1 IS NULL OR a = $1)`, `a = coalesce($1, a)`, `CASE` | 251 of 263 | 250 | 52,109; 2 | The constant branch is not folded, so there is no key |
| A busy value and a short range of another index | 101 of 113 | 101 | 43,408; 2 | An equality is always preferred to a range |
| A rare key and a busy key | 63 of 183 | 48 | 4,092; 3 | Every key is guessed alike, and the race costs hundreds of rows or does not happen |
| A partial index | 49 of 92 | 26 | 5,352; 7 | It holds every row |
| A short or open range, alone or under `OR` | 58 of 242 | 51 | 71,634; 14 | The worst are pages in another index's order, which walk that index |
| A bound from a subquery: `made > (SELECT max(made) - 15 ...)` | 25 of 86 | 24 | 24,783; 16 | The bound does not reach the index |
| `SELECT EXISTS (...)`, whatever chooses the rows | 44 of 104 | 39 | 24,000; 1, with no test at all | It does not stop at the first row |
| A page of a join grouped by its primary key | 36 of 106 | 32 | 9,529; 186, for a busy key | All groups are computed before the limit |
| A keyset, by a row comparison or by `OR` | 33 of 185 | 17 | 24,000; 1 | The worst are under `EXISTS` |
| `IN` of a busy list, under a `LIMIT` | 19 of 90 | 2 | 3,590; 18 | The whole list is read first |

The kinds overlap, since each statement has a choice and a shape. The causes are read from the counts, not from the code.
No statement was costly that chose by a primary key, a rare key or value, a list, an array, pairs, a prefix, an expression, or a subquery of a rare key.

**What it does not see.** Lookups that find nothing, so a list of pairs passes though its lookups are squared. Prepared parameters, since values are written into the text. Views and their upkeep, and so their notices.
