# The order of rows that nobody ordered

**Partly superseded:** a limit now [takes rows by key](bugs/1.1-with-limit-differs-between-writes.md) even where no order was asked for, and a subquery that is not reached [fails in fewer cases](bugs/4.16-valid-view-cannot-be-read.md).

## The problem

A view must be a function of its tables, so `array_agg` cannot take rows as they arrive. It used to sort them by value,
which SQL allows. But `string_agg(w, ' ')` over `unnest(ARRAY['the','quick','fox'])` gave `fox quick the`, the two arrays of
`array_agg(id), array_agg(name)` did not line up, and an `UPDATE` that filtered a `jsonb` array stored it shuffled.
PostgreSQL passes rows along in sequence, and applications rely on that. So did `LIMIT`, `DISTINCT ON`, `row_number() OVER ()`
and the serial column of an `INSERT ... SELECT`.

## Options

These were weighed by argument, and only the last was built.

| Option | |
|---|---|
| Take rows as they arrive, in one-off queries only | A view and its own query would give different answers. |
| Make order a property of every operator | Each of ten operators is implemented twice, and a position in a sequence changes with every insert before it. |
| Sort all aggregates of a query by all of their arguments | They line up, but an array's order is still lost. |
| **Carry sort keys as hidden columns** | The binder alone changes. A primary key, an element's position and a branch's number are values, so views stay exact. |

The optimizer already drops columns that nothing reads, so a query with no use for the order has the plan that it had.

## What it took

- **Keys are not all worth a sort.** A table's primary key only makes aggregates agree. Sorting every result by it would
  end streaming, and adding it to every `ORDER BY` would stop pages from being read off a view in order. So each key records
  why it is there, and a result is sorted only up to the last key that a client could notice.
- **A series can be longer than memory.** The executor already yields `VALUES`, functions and unions in order, so the binder
  looks at the optimized plan and leaves the sort out when it is not needed.
- **A plain view stores the whole order.** Storing only its `ORDER BY`, as at first, lost the order of an `unnest` inside it.

## A wrong guess

A cross join of two `VALUES` lists was expected to come left side first. PostgreSQL put the longer list outside. The order of a
join that is not lateral is its planner's choice, so the tests do not compare it.

## Subqueries that are not reached

The same rule, that PostgreSQL works row by row, let `CASE WHEN x > 0 THEN 1 ELSE (SELECT x / y FROM b) END` fail here and not there.
Errors as values in every operator would have cured it, at the price of changing both engines. Instead the binder wraps what can
fail in `CASE WHEN reached THEN ... END`, where `reached` is one more value taken from the outer row, and leaves the rest to
decorrelation. An expression that a join is keyed on stays unguarded, since guarding it would make the join quadratic.
