# Drawing and locking only for the rows that are read

**The problem.** PostgreSQL pulls one row at a time, so a limit or a cursor spares the `nextval` and the advisory locks of all later rows. Weir reads ahead: it sorts to break ties, merges unions, batches lookups and draws for many rows at once.
Each such place had been mended as it was found, and [three more](bugs/new-limit-leaves-locks-behind.md) were known.

A product of 12 sources, 20 layers and 10 readers showed how many there were. In 527 of those 2,400 queries the draws or the locks matched none of four plans of PostgreSQL 15. One was `WHERE queue = 1 AND pg_try_advisory_lock(id) LIMIT 1`, which locked the whole queue.

| Option | Verdict |
|---|---|
| Mend each cursor | That had been the way, and had left a fifth of these. |
| Refuse in the binder | It cannot see which sorts and joins the planner will add. Argued. |
| Fail when a limit ends with rows unread | The locks have been taken by then. Argued. |
| Check the finished plan | Built (`exec/src/planner/demand.rs`). |

Between an effect and a reader that may stop, a step must read no row ahead, or be one that PostgreSQL too can run to its end: an aggregate, or a sort that `ORDER BY` asks for. A sort that only breaks ties moves beneath the effect. Anything else gets `0A000`.
A cursor, or a portal that is read in parts, is planned beneath a limit that it never reaches. A `WITH` query that is named twice still runs first, so some reader must be sure to read all of it (`sql/src/bind/chain/full_reads.rs`).

Now 320 of the 2,400 are refused, and 47 match none of the four plans. Of those, 21 group or deduplicate all rows where PostgreSQL walked an index, two read all of an `IN` subquery, and 24 were [mended later](bugs/new-limit-leaves-locks-behind.md).

**A wrong guess.** The first version refused `id IN (1, 2, 3) AND pg_try_advisory_lock(id) LIMIT 1`, since the planner put the test inside its join to the list. It also refused most limits within writes, whose ties were broken by every column, the drawn one too.

**The cost.** Those refusals. A sort that has moved holds all its rows, and not only the first. Under a cursor, a fetch size or an outer limit, each draw waits for the leader, and a join looks up one row at a time.
Where PostgreSQL's own plans differ, as for `GROUP BY ... LIMIT` by a hash or by an index, Weir does what one of them does.

## Gates

A shared query that only a subquery or an outer join reads is not run by PostgreSQL if no outer row comes. To refuse all of those [broke plain statements](bugs/new-effects-refuse-what-worked.md).

| Option | Verdict |
|---|---|
| Accept them | An empty table then leaves advisory locks that nobody unlocks. |
| Make the shared query a subplan, run at its first use | A subplan's value lasts for one step of a statement, and its call is volatile, so no join could copy it. Argued. |
| Ask first whether the outer plan has a row | Built (`sql/src/bind/chain/gates.rs`). |

A wrong gate would give wrong rows, so every read of the query must lie on the right of a join whose left is empty if the gate is shut. A subquery that a join condition uses has no gate: PostgreSQL may compute it first, to look up by it, and a gate would add a read of the whole table to every claim from a queue.
