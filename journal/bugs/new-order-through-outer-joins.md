# Several outer joins lost the order of an array, a series or `VALUES`

**Status:** fixed

**How it showed.** `unnest(...) a LEFT JOIN unnest(...) b ON true LEFT JOIN unnest(...) c ON true LIMIT 3` gave other rows than PostgreSQL, and so did some joins that are tested against a list.

**Cause.** After [2.31](2.31-join-loses-order-of-array.md) the binder still foresaw the order of outer joins. The planner reorders those too, and may start from the list.

**Fix.** The binder assumes nothing of a join, and asks the planner for the order.

**Test.** `crates/sql/tests/sql/answers/sequence.sql`, "And through several outer joins".

**Cost.** Such a join is sorted unless the plan that is chosen has the order.
