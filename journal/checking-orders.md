# Deriving orders in one place, and checking them as rows pass

**The problem.** [Bug 10.2](bugs/10.2-limit-keeps-the-wrong-rows.md) gave wrong rows from 21 rows and one index, and every test passed. The planner's claim was right: the list was in order after its filter.
A cursor then moved the filter above the merge. Nothing recorded which facts the claim rested on, and nothing noticed rows out of order.

**Options.**

| | Why not, or why |
|---|---|
| Never read lists in place if they have tests | It is right, but a feed with `NOT deleted` would pay for a cursor for each list, though its order owes nothing to that test |
| Test each row before it enters the merge's heap | Every list is then read up to its first passing row, even one that the limit never reaches |
| Have the scan remember whether its order used a filter's facts | The first guess, and wrong. A limit between the merge and the scan drops pinned columns from the order that it asks for, so the scan never sees the merge's order |
| Ask again at the merge, with the scan's own facts | Chosen. It is the function that the planner already asks, given fewer facts |
| Derive every step's order a second time, and compare | A second copy of each rule, which would refuse right plans wherever it knew less |

**Checks.** Each cursor that relies on an order compares a row with the one before it. Merges and limits compare only the 16 bytes that abbreviate a sort key, so they miss disorder in later columns.
A statement's last `ORDER BY` with no limit has no cursor of its own, and is checked only by the merges beneath it.

**Tests.** The older random tests seldom had an `IN` list or a join on the ordered column beside another indexed one. `random_plans.rs` is a small grammar of such queries over tables with four values to a column.
It fails if a run never reaches a merge, a race, a partial sort or another of the steps that it lists.
