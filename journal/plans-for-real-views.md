# Plans for views as applications write them

**The problem.** The planner had been checked on seven shapes and their rewordings. A [corpus](../crates/exec/tests/exec/corpus) of 195 reads over six
schemas showed how little that covered: 81 of them read more rows when the data grew and the answer did not, 28 of those with no notice. Now 6 do, and each of those has a notice.

The sixth schema, a forum laid out as ORMs do, was written after the rules for the first five. Eight of its 32 reads still grew, so a seventh would find more.

## The rules

| What read too much | The rule |
|---|---|
| A tag's posts by date or by votes; a room's members by name | A ranking may use any row that its root refers to, and not only one with the same key |
| The last message of each room, by `DISTINCT ON` over a join | Partitions are listed from the one side that has their columns. A listing may have too many, since an empty partition gives no row |
| Threads by their last post | The value by which a row came first is a stored `max`, which can be ranked |
| `max` of an expression, or over a join | It is set apart from the group's counts, and found as the first row of an index |
| One player's rank; unread counts | Counts of buckets of 64, 4,096 and 262,144 values: a radix tree of fixed depth, made of ordinary stored groups |
| A read's own filter, or its `count(*)` | A worker learns the read's whole pattern, where it learned only the order |
| `mine OR author IN (...)` | The test is simplified until each branch of the `OR` has a key |

None needed a new kind of step or of stored table.

## Four more rules

A seventh schema, of sales over time, and the reads that still grew led to these. The corpus now has 240 reads. Six of them grow, and each of those has a notice.

| What read too much | The rule | What was not chosen |
|---|---|---|
| A page among rows that tie, as in `(priority, id) < ($1, $2)` | A scan is bounded by every column of the keyset | Two scans, merged. That had been done for stored counts only, and doubles the lists of a feed. It is gone |
| Sums over two lists joined to one row | Each list is aggregated apart, and multiplied by the other's count | Multiplying in the sum's own type, which would round floats twice. The product is an exact `numeric` |
| A page with `lag` or `lead` | Each row looks up the nearest row on one side | Doing so always. A whole partition is cheaper to number twice than to look up row by row |
| A ranking by an aggregate of a `UNION` | A group comes from the first branch that has it, joined to the later ones. Those joins are ranked, and merged | Stored groups with several sources. That would cost writes less, but is a new kind of stored table |

The last stores two more rows for each group of a branch. What these rules cost writes was not measured.
At first the later branches were ranked whole, and a read passed over every group that an earlier branch had. Now only the groups that are left are ranked.

## At once, or on evidence

`status <> 'done'` may drop nearly all rows or nearly none, and the planner has no statistics. There were three choices.

- Store the passing rows of every such view. No miss is ever wasteful, but nearly every view with a filter costs each write a row and an index.
- Store none. One such view can take all the CPU.
- **Store them once a miss has been wasteful.** Until that is built, misses cost more than their answers.

The third is used for all that depends on the data. What is sure to be needed, such as an order that no table has, is built with the view.
Of the corpus, 77 reads are served well only after learning, most of them because the read brings its own order. These choices were argued and their reads counted; what they cost writes was not measured.

One line is a guess. An order by a *count* that several rows share is built at once, because it is mostly a post's few tags. An order by a shared `max` waits for
evidence, because it is mostly an inbox, where each message would move a row for each member of its room.

## Shared counts do not make writers conflict

To move a post's ranked rows, a vote must find them. Finding them in the ranking is a read of rows that every other vote changes, and the leader cannot redo it.
So they are found in the root table, the taggings, which seldom changes.

## What we got wrong

- A key's list was guessed at 100 rows and a page at 20. With a filter or an offset, sorting the list then looked as cheap as reading it in order. A list under a limit
  is now taken to be ten times as long.
- `lag` numbered its partition again for each row: 2.6 million rows read for a page of a room of 1,600. The key did not reach the right side of an outer join.
- The first patterns dropped any test that computes, and kept the `count(*)` above it. That stored a count which the read could not use.
- Only primary keys are trusted to be unique, since any other constraint can be dropped under a view. So a link table with an `id` of its own is planned as if
  its pairs could repeat, and some of its reads wait for evidence that they should not need.
