# Racing plans

## The problem

We wrote two more schemas for the corpus: an issue tracker with many tenants, queried as ORMs do, and a ledger. Of their 100 reads, 47 read more rows at four times the data, or drew a notice.
The worst kind was also the most ordinary. Every key is guessed to lead to 100 rows, so `WHERE org_id = $1 AND assignee_id = $2` took the older index, and read the whole tenant. One join of that kind read 91,980 rows for 29 issues.

## Options

| | |
|---|---|
| Stored statistics | They need a job and a rule for when they are stale, and an average misleads when one tenant has half of the rows. Argued |
| [Samples](sampling-for-joins.md) for every such query | A sample costs more than the query should. Argued |
| Read the heads of both lists, and take the shorter | It cannot choose between a walk under a limit and a sort, nor between orders of joins. Argued |
| **Run the plans by turns** | Chosen. It needs no knowledge of the data, and costs at most a few times the best plan |

`exec/src/cursor/race.rs` has the method. Indexes race within one access, so each probe of a join can have its own winner. Whole blocks race too: a *rival* is what the planner gives when it is told that the first list is most of its table.
That one trick finds lists of `IN`, the branches of an `OR`, and other orders of joins.

Our first design declared a winner and had it skip the rows already given. That needs a total order. Counting how often each plan has come to each row needs none.

A page of the store's is one long turn, so a `count(*)` may end before its rival has started. Each plan's last waste is therefore kept, and an untried plan goes first in the next run.

## What it costs

- If all plans are slow, each rival adds a third of the favourite's waste.
- A loser's reads are among a transaction's reads, and an answer's dependencies. That was not measured.
- Two of the hard site's 315 views have a race, and their lookups did not change by more than 0.1 a read.

## The other rules

Rows read at the larger size, each before its rule. Each of these now passes the corpus's test.

| Read | Rows | Rule |
|---|--:|---|
| The first three of each of some parents, or their `max`, as a loader asks | 3,303 | The `IN` list names the partitions |
| A balance over `t.to_id = a.id OR t.from_id = a.id` | 3,302 | The side with two columns becomes a union with one key |
| The same by `LATERAL (VALUES ...)` | 3,290 | A branch for each row of values |
| Daily sums over a union | 3,300 | The expression moves into the branches |
| A read's count under `status IN (...)`, or `count(*) OVER ()` | 1,630 | Groups by the tested column too, summed by the read |
| The latest row, by `NOT EXISTS` | 5,037 | A limit with ties, if that is keyed |
| A rate as of `at::date` | 5,621 | A bound that can fail still bounds a scan, unless it does fail |
| One row's `dense_rank` | 3,251 | The `rank` of its value among the distinct ones |

**Left,** each with a notice: running totals, `unnest` of an array column, a partner that is found by an expression or by an outer join with a further test, and a read's own `FILTER` or range in a count.
Three reads grow with no notice, and are not in the corpus: `(array_agg(x ORDER BY at DESC))[1]`, unread counts summed over very many lists, and a feed whose `OR` drops nearly all rows.

## Why the planner is not a crate

It would take the steps with it. Cursors add their own methods to those and read every field, and the planner asks a transaction five questions. That means three or four traits and some ninety public items, for a crate with one user.
