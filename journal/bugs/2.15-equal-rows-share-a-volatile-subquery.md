# 2.15 Equal outer rows shared one run of a volatile subquery

**Status:** fixed

**How it showed.** 30 rows of a materialized view got 3 new ids between them.

**Cause.** Outer rows were told apart by their order. For a materialized view or `EXCEPT ALL` that is only their values, and in a join's
condition there was none.

**Fix.** A view's equal rows are numbered, `EXCEPT ALL` and `INTERSECT ALL` keep the numbers of their copies, and a join's condition has the
order of its pairs.

**Test.** `tests/sql/volatile.slt`, "One that does is computed once for each of those rows".
