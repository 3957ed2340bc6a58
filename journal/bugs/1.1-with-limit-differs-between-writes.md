# 1.1 A `WITH` query with a `LIMIT` kept other rows for each write that named it

**Status:** fixed

**How it showed.** One statement copied a batch of 100 rows to an archive and deleted the batch. 87 rows were then in neither table.

**Cause.** Each reference is a copy of the query. Ties were broken after pruning, by whichever columns a copy had left, and an outermost
limit could keep any rows.

**Fix.** The binder gives every top-k an order that leaves no tie (`Order::decisive`), from the keys of the rows that it chooses among. Keys
that others determine are left out, so that an index can still give the order. This replaces the pass that made the copies within one plan
agree. A volatile query is computed once instead: see 2.13.

**Test.** `tests/sql/ties.slt`, "Each write of a chain sees the same rows"; `tests/sql/volatile.slt` for `ORDER BY random()`.

**Cost.** A limit in a subquery, a plain view, a `COPY` or the source of an `INSERT` now takes the first rows by key, where it could take
any. If no index gives that order among the rows that pass its tests, all of those are read. A view keeps its old choice among tied rows
until it is defined again.
