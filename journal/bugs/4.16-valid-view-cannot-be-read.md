# 4.16 Valid views could not be read, since Weir computed what PostgreSQL never reaches

**Status:** fixed

**How it showed.** A view failed for as long as the data stayed: on a cast behind a condition that was NULL, in a subquery that a `CASE`
skips, and on a division in a subquery of `HAVING` over an empty table.

**Cause.** Only false outweighed an error under `AND`. A view's subquery had no guard on an aggregate's argument. A subquery's value was
computed first, to bound an index, though no row needed it.

**Fix.** In a filter NULL outweighs an error too. A view's subquery is guarded against all but overflow. A plan that computes such a value
early has a lazy one to fall back on, which runs if it fails on its data before it has given a row.

**Test.** The last cases of `crates/sql/tests/sql/answers/guards.sql`.

**Cost.** Behind a `CASE`, `AND` or `OR`, a view's subquery that divides, or calls or casts what can fail, is no longer a stored aggregate,
and is computed by each miss.
