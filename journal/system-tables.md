# System tables, and functions of the catalog

**The problem.** psql, ORMs and drivers learn a schema by querying `pg_catalog`. Their queries are long,
change with every release, and lean on functions such as `pg_get_constraintdef` that need the catalog
while rows are being computed. Our expressions have no catalog: they see a row, and may be evaluated at a shard.

None of the choices below was timed. They were argued, and then checked by comparing real clients' output with
PostgreSQL 15's.

## Where the rows come from

1. *Recognize each client's queries.* Rejected unbuilt: the next release of the client breaks it.
2. *Constants in the plan,* computed at binding. This was built first and served psql's `\d`. But plans are
   cached and charged by the length of their text, so each short query held an uncounted copy of the catalog;
   and a table whose rows change without DDL, such as the list of workers, could not be one.
3. *A table with a reserved id,* whose rows the executor asks of its snapshot. This won. It needs no new operator,
   and a catalog query is as fresh and as transactional as any other read.

## Functions

Giving the evaluation context a catalog would add a third kind of expression, neither pure nor volatile, for
every pass that folds, repeats or ships one to know about. Instead the binder, which has the catalog, lowers
`pg_get_indexdef(x)` to a binary search for `x` in a constant holding every answer. That keeps a small part of
the second option's cost: a cached plan holds those answers, uncounted.

The same choice settled **time zones.** The zone is written into the casts and calls that depend on it, and a plan
is shared only by sessions in its zone. A plan that depends on none, as a read of a view by key seldom does, is
shared by all. A materialized view [keeps its own zone](what-a-definition-means.md), since one held answer serves every reader.

## What the clients taught us

The tests hold no expected answers: each client's output must equal its output against PostgreSQL. That found
what we would not have thought to assert.

- psql shows no foreign keys unless the table claims to have triggers.
- `indkey` cannot be a plain array. It is indexed from zero and printed with spaces, and SQLAlchemy relies on it.
- We guessed that arguments such as the dimension in `generate_subscripts(indkey, 1)` and the name in
  `current_setting(..)` would be constants. SQLAlchemy sends both as parameters.
- `DEFAULT 0` on a `numeric(8, 2)` came back as `0.00`, because the cast had been folded.
- asyncpg's pool calls `pg_advisory_unlock_all()` on every release, so it could not run one statement.
- Our copy of the zone database and Debian's disagree on Oslo in 1850. The test uses Berlin.
