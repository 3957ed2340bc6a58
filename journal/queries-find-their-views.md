# Queries find their views

A view's own query, sent against the tables, got 105 reads a second where the view got over 100,000. It was planned for each run, was never cached, and was not allowed to read materializations.

## Matching

| Option | |
|---|---|
| Match the query's plan with each view's, and rewrite it as a read of that view | Argued, not built. A subquery and a join are different plans with one meaning, and a query may want parts of two views. Every further spelling would be a rule |
| **Plan the query as if it were a view** | Chosen. The planner already reduces all those spellings to one materialization, since that is how views share. No view is named, so privileges need no thought |

Three things had to be added. They were found by reading how materializations are compared, and then checked with twelve spellings in the manner of five ORMs, each with literals and with parameters.

1. **The key is in the way.** The optimizer has pushed `author = $1` beneath the join that a view stores for all authors. `query/keys.rs` lifts such tests back out. The copies that were carried across a join must become one test, or the groups get two key columns and match nothing.
2. **Constants arrive as parameters.** Rails sends `deleted = $2` for a view's `NOT deleted`, and our own lifting of literals does the same to every driver that sends text. A plan for each set of values would be planned far too often.
   `query/respell.rs` unifies the query's expressions with those of the materializations over its tables, which gives a few plans with guards. The answer's name is that of the general plan, so a hit looks at no guard.
3. **Stored joins were compared for equality.** A query with fewer aggregates needs fewer columns. `stored/covering.rs` accepts a join that has more.

Eleven of the twelve matched at the first try. The twelfth, a bare count over a join, was split into a sum of each story's count, which is right but reads a row for each story. The view had stored the join for the sake of another aggregate. A query now tries that too.

## Scans

A scan that goes through a fill and turns out too large is computed twice. Guessing the size from the plan would have refused `GROUP BY status`, and admitted nothing that is known to be small. So the first run is streamed and measured, and later ones are cached if it was small.

A scan is also planned anew with its values for each fill, since `$1 IS NULL OR id = $1` scans only until that is folded. **That gave a wrong answer,** which the SQL tests caught: after `TRUNCATE`, an answer that had read the table's old index was found again
under the name of the general plan, which read only a materialization. The name now covers every index of the query's tables.

A pipelined batch locks the rows that it has looked up before its replies are sent. A cached answer does not list those, so a test of that failed, and such a batch now computes them first.
For the same reason a transaction takes no cached answer for a plain lookup: it would have to repeat the lookup before its first write.

## Prefixes

The planner adds bounds to `LIKE 'prefix%'`. That alone still read 400 of 400 rows: the store puts a first column's length before its value, and narrowed only ranges of positive integers, times and uuids.
Changing the layout would cost the bloom filters their prefix. A page now seeks to the bounds within each length, twice for each at most.

## What statements cost

Counting every statement in a shared table would put a lock on the path of a hit. Each session samples instead, with the stride that views already use, so a hit pays one decrement. Noting every statement of over a millisecond was rejected, since every write is one; the threshold is 50 ms.
A suggested view is made from the query's own tree, staged on a draft, and kept only if the query then reads it.

## Measured

`lanternpost queries --cores 3 --trial-seconds 1.5`, with three voters and three workers on three cores of a busy machine. The view itself gave 118,000 to 155,000 reads a second. Each figure is one round's share of that.

| The query | Goal | 64 clients, prepared | as text | 512 clients, prepared | as text |
|---|--:|--:|--:|--:|--:|
| with `session` | 90% | 103, 87, 100 | 87, 105, 84 | 112 | 106 |
| by default | 50% | 21, 18, 18 | 20, 22, 17 | 40 | 48 |

With `session` the two are alike within the noise. **By default the goal is missed.** A strict read costs 64 to 104 µs of all nodes' time where a hit costs 20, and 49 with eight times the clients. That suggests the cost is in the proofs, which the reads at a worker share, but it was not profiled.
A strict read waits for its proof and then takes the path of a hit. What that gains by itself was not measured, and the old 105 reads a second were of another load.
