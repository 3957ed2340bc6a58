# 2.35 Small differences from PostgreSQL in volatile calls and chains of writes

**Status:** fixed

**How it showed.** Two subqueries took columns from different tied rows. Writes in `WITH` ran as written and not as read. A `nextval` that
was only counted was never called. Like volatile calls were made one, in `unnest` and in `GROUP BY 1, 2`. A volatile plain view in a
correlated subquery ran once, and a volatile subquery under a nested `CASE` once for each `WHEN`.

**Cause.** The first two are 1.1 and 1.4. Pruning dropped draws, the binder merged calls by their text, did not look into views, and did not
keep the value of a subquery that it took to be guarded.

**Fix.** Draws are kept, a volatile call is merged only with the target that `ORDER BY` or `GROUP BY` repeats, the view is written out, and
the value is kept. The default of a widened column has an entry of its own.

**Test.** `tests/sql/volatile.slt`, `chains.slt` and `ties.slt`.
