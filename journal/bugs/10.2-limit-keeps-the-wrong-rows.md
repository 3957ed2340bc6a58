# 10.2 Merged lists came out of order, so a limit kept the wrong rows

**Status:** fixed

**Found by** an independent test of the answers.

**How it showed.** With an index on `a`, `WHERE a = 1 AND b IN (1, 2) ORDER BY b LIMIT 4` gave other rows than PostgreSQL. So did `min`, `max`, `DISTINCT`, `GROUP BY` and self-joins over such rows, in views too, and a `DELETE` by such a subquery removed the wrong rows. Release 0.1 was right.

**Cause.** The planner counted a list as ordered by `b` because a filter pinned `b`, or ignored where NULLs sort because a filter dropped them. That is true above the filter. The merge read the lists in place, beneath the filter, and tested only the merged rows. A row that was to be dropped, and was out of order, held back the rest of its list.

**Fix.** One function says whether an order meets another, given facts about the rows (`planner/order.rs`). Lists are read in place only if it says so from the scan's own facts. Otherwise each list is filtered before the merge. Merges, limits, partial sorts, sorted aggregates and windows now check the order of their input, and fail with `XX000` if it is wrong. See [the decision](../checking-orders.md).

**Test.** `crates/exec/tests/exec/random_plans.rs`.

**Cost.** Such a merge has a cursor for each list, as in 0.1. Each check compares one key for each row. Neither was measured.
