# 10.8 `ROLLUP` mislabelled its subtotals

**Status:** fixed

**Found by** an independent test of the answers.

**How it showed.** Under `ROLLUP (CASE WHEN score > 10 ..., score)` the subtotals had the wrong label, and `HAVING` lost rows. A grouped constant blanked every equal literal. `score::bigint` and `score` were one key, and `ROW(a, b)` was two.

**Cause.** Keys were matched after rewrites that make equal expressions differ, or different ones equal. A simple query's literals each became a parameter, and a cast that changes no value left no trace.

**Fix.** No literal is lifted from a query with grouping sets. Within such a query, a form that binding would erase keeps a label until the keys have been matched. A constant key belongs to its own target alone.

**Test.** The end of `tests/sql/aggregates.slt`. PostgreSQL 15 ignores `ORDER BY` of a grouped constant, though that is NULL in some rows. Weir sorts by it, so those rows are compared in any order.

**Cost.** Such queries are bound once for each text, and not once for all their constants.
