# 2.34 Small differences from PostgreSQL in queries

**Status:** fixed

**How it showed.** Each gave other rows without an error: the first alternative of a regular expression won instead of the longest; `PREPARE
p(numeric(5,2))` rounded; `DISTINCT ON` dropped what `unnest` gave; two like aggregates of a volatile call were one; a test that tells `1
mon` from `30 days` was moved beneath a limit; copies of `OFFSET ... WITH TIES` differed; a column in `IN` changed the type of the constants
beside it; an aggregate took an outer query's columns through a subquery; `ON CONFLICT DO UPDATE` changed a row of its own statement;
`USING` always took the left side. And a prepared statement's `timestamptz` literal was read again after `SET TIME ZONE`.

**Cause.** Each had its own, in the binder, the pushdown of tests, the writer, the matcher or the session.

**Fix.** All do as PostgreSQL does, but that the aggregate of an outer query is refused, like its other forms. The name of a window in a
kept definition is fixed with the other bugs of definitions.

**Test.** `tests/sql/{ties,chains,volatile,types}.slt`; the last cases of `select.sql` and `functions.sql` in
`crates/sql/tests/sql/answers`, and of `crates/sql/tests/sql/plans/refusals`.

**Cost.** A greedy pattern with alternatives or a repeated group is compiled twice, and each match is walked once more. A computed test of a
numeric, floating-point, interval or `jsonb` partition column is tried after its top-k.
