# What the fuzzer found

Each layer had random tests of its own, but over integers only. The fuzzer puts eighteen types, views over
views, paged reads and transactions through a whole cluster, and compares with PostgreSQL 15.

## Asking only what has one answer

SQL leaves much open: which of tied rows a `LIMIT` keeps, whether a group is named `1.0` or `1.00`, which of
two failing rows is met first. Comparing loosely would also hide a wrong scale or a lost error. So the
comparison is exact and the generator avoids the open cases, which costs their coverage.

Only 34% of the first generator's keys were partial, so it mostly tested whole views. It now favours a plain
column for the key, and with the planner's [later additions](keys-that-do-not-trace.md) two thirds are. That
share describes the generator, which still keys views by sums and constants, and not applications.

## Found

| After about | What | Whose |
|---|---|---|
| 700 views | The `jsonb` document `[]` sorts below every scalar in PostgreSQL, which stores a scalar as an array of one. | Ours, in comparisons and in keys. Fixed. |
| 8,000 | A small view was refused as nested too deeply. | Ours. [The limit is higher now](bounding-a-statement.md). |
| 22,000 | `GROUP BY a = b HAVING NOT (a = b)` was refused, because `NOT` was folded into `<>` before keys were matched. | Ours. Fixed. |
| 45,000 | **Lost rows.** A keyed view dropped a nested `UNION` as having no use for a key, when only its first branch had NULL there. | Ours, in a new rewrite that had passed every other test. Fixed. |
| | A view of constants that divides by zero fails when it is created. | So would a materialized view in PostgreSQL. Tolerated, and said so. |
| | `SELECT min(x) ... FETCH FIRST 2 ROWS WITH TIES` fails in PostgreSQL with "more than one row", though it has no subquery. | PostgreSQL's, it seems in its shortcut for `min` and `max`. The generator now avoids it. |

The wrong guess was that incremental maintenance would be where the bugs were. None was: all showed on a first
read, or before it. The `sqllogictest` files added two common tests of the time that views refused,
`now() - posted < interval` and one beside an `OR`.

## The first full run

From seed 0, after those fixes, on eleven clusters of a development build, in 671 s on a busy machine:

| | |
|---|---|
| Views compared | 100,422, of which 11,675 whole |
| Differences | **0**, in 1,363,922 reads (34% found rows) and 205,772 other statements |
| Refused | 417, or 0.41%: 411 for a subquery in a full join's condition, 6 for a use of `now()` |
| Keys kept partial | 66% of 91,907, counting 9% with a part kept whole |
| Tolerated | 3,824 reads that failed for another key's row, in views that PostgreSQL could not materialize |

## With families of views

A third of the views are now siblings of another, and some come and go while keys are held. The machine was too busy for a
full run: these are four runs of about 10,600 views, from seeds 0, 1000, 2000 and 3000, on three builds up to 38a30ca.

| | |
|---|---|
| Views compared | 42,505, of which 59% shared some state |
| Wrong answers | **0**, in 551,983 reads and 79,874 other statements |
| Other differences | 1, which did not recur: a read got `57P03`, as its worker could not prove that it was fresh. The clusters ran at idle priority, under a load of about 170 on 32 cores |
| Refused | 0 |

A fifth run was abandoned when the load passed 300. It had by then had three more such `57P03`s, and no wrong answer.

Two full runs followed, each on three quiet machines of eight cores.

| Commit | Views compared | Differences | Refused |
|---|---|---|---|
| `c13d566` | 101,034, of which 11,837 whole | **0** | 3, for a use of `now()` |
| `6acce2e` | 101,147, of which 11,899 whole | **0** | 1 |

The fuzzer writes and reads in turn, so it does not race them. That is left to the simulator and the checker.
