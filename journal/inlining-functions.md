# Inlining functions

The binder replaces each call of a function written in SQL by its body: an expression, a subquery, or in `FROM` a lateral subquery.
So no layer below it knows of functions, and a view that calls one is kept, keyed and invalidated like any other.

The alternative was a call at run time. A view could not have seen which rows such a call reads, so it could not have been kept.
The price of inlining is that a function cannot write or recurse. Those are refused.

## What follows from it

- **A definition holds the body's names.** PostgreSQL resolves a quoted body at each call. A materialized view has one plan for all sessions,
  so `Inlined` keeps what the names meant when the view was made. Queries resolve them late, as PostgreSQL does.
- **Replacing a function is a migration.** Views, defaults and checks are bound again. PostgreSQL leaves an index on the old body silently wrong. Weir refuses with `2BP01`.
- **Volatility goes by the body.** A function that is declared `IMMUTABLE` and reads a table must still be followed by its views.

## What the tools needed

Running the tools found more than reading their manuals did.

| Tool | What stopped it |
|---|---|
| `pg_restore` | It adds primary keys after views. That stopped a worker, if the view's text knew the hidden row id |
| Rails | Fixtures use `DISABLE TRIGGER ALL`, and defaults `'decimal(8,2)'::regtype` |
| Prisma | `INSERT ... RETURNING public.t.id` got `42P01`. It finds columns by `reltype > 0`, and found none |
| Django | `db_default=Now()` is `statement_timestamp()` |

An index `USING gin` stays refused. Storing it as a btree would let more schemas load, but it would cost each write and speed up no search.
