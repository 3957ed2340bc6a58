# 2.31 A join lost the order of an array, a series or `VALUES`

**Status:** fixed

**How it showed.** Joined to a shorter list, an array's elements came in that list's order.

**Cause.** The binder left out the sort because it assumed that the left side drives an inner join. The planner starts from the cheapest.

**Fix.** The binder asks for the order, and the planner knows that a function yields its rows in it.

**Test.** `crates/sql/tests/sql/answers/sequence.sql`, "An array keeps its order through a join".

**Cost.** Such a join is sorted if the planner starts from the other side.
