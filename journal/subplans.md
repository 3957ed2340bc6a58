# Subqueries that draw or lock

**The problem.** Every subquery was a join, and so was every SQL function with a `FROM`. A join runs for all outer rows. That cannot be seen, unless the subquery calls `nextval` or takes an advisory lock.
`WITH mine AS (SELECT id FROM jobs WHERE claim(id)) SELECT * FROM mine LIMIT 1` locked every job ([10.6](bugs/10.6-volatile-function-called-once.md)).

| Option | What came of it |
|---|---|
| Guard the join, and refuse it under a limit | This was tried first. It missed limits above views and `WITH` queries, and cursors. It also [refused](bugs/new-volatile-call-by-a-unique-key.md) statements that had been answered rightly. |
| Move the limit beneath the join | Not built. It serves a select list, but not a `WHERE`, where the calls decide which rows the limit counts. |
| A correlated operator | Not built. Every rule of the optimizer and the planner assumes that there is none, and `ON CONFLICT` has no plan to put one in. |
| A call within the expression | Chosen. |

An advisory lock was already a call that fails its row, is made by the evaluation, and is found answered when the row is computed again (`exec/src/calls.rs`). A subplan is a second kind of call, and a draw that is not in stock a third.
To the planner the call is one more volatile function. So `CASE`, limits, sorts and cursors treat it as they treat `pg_try_advisory_lock`, with no new rule.

The subplans hang from one operator on top of the finished plan, so whatever walks a statement's plan for its tables finds theirs. No stored plan has one, and no format changes: a plain view with an effect is bound again when it is read.

**What went wrong on the way.** An aggregate takes in its operands one by one, and cannot begin a row again. With two calls in a row, the second row got the first one's answer. Such operands are now columns.
A row's own draws are put back while it waits, so its subplan would have drawn the same values. They are set aside meanwhile, and the answer carries the state in which the subplan left the sequences.
An independent test then found that the value of an uncorrelated subplan was kept too long: across the calls of its function, and the uses of its view. It is now kept for one run of one operator. That test also found `ORDER BY f(id)` calling `f` again, `ANY` reading past its first match, `currval` in a subquery missing its row's draw, and a lateral call sharing its volatile argument. `tests/sql/subplans.slt` has each.

**The cost.** A subplan is planned for each row, its lookups are not batched, and each of its draws waits for the leader. Subqueries with no effect are joins as before.

**What is left.** A `LATERAL` subquery of several rows is still a join, and gets `0A000` under a `LIMIT` if it has an effect.
