# Databases and schemas in one catalog

## The problem

Test runners make a database for each run, dumps empty `search_path` and give each table an owner, and migration tools keep their history in a schema of their own. Weir had one database and one schema, and refused all of that.

## One catalog

A catalog for each database would keep them apart by construction. But the log, the store, the conflict check and every migration take *the* catalog, and none of them looks at a name.
So a database is only a set of schemas, a relation has the id of its schema, and names are the only thing that is kept apart. Below the binder nothing changed. A backup is still one transaction:
its session sets `weir_backup.all_databases`, and may then write `database.schema.table`. DDL never may, so nothing depends on another database.

The price is that DDL in one database outdates the bindings of all, and that they share the limit on the catalog's size.

## What sessions share

Three caches are keyed by a statement's text: parsed scripts with their binding, prepared statements, and each thread's ready reads. Answers are keyed by plans, which hold ids, and so were safe already.

A binding could record which names it resolved, and be shared whenever another path resolves them alike. That needs lookups on the path of a hit. Instead it holds the database, the role and the text of the path, and a hit compares those three.
The role is there because `$user` and `USAGE` decide what a name means. It also makes `SET ROLE` safe: a binding was checked against one role's grants, and now suits no other.
A text keeps eight such bindings, since with one, two roles would evict each other at every statement. The cost of the comparison on a hit was not measured.

## System tables that depend on the reader

`pg_class` must list one database, and `pg_get_expr` must qualify a name only if the reader's path would not find it. The executor knows nothing of sessions.

| | Why not |
|---|---|
| Put the rows in the plan, as constants | An ORM sends one text for each table, and each would keep megabytes of `pg_attribute` in the cache of plans |
| Make the rows of all databases, and filter | Costs as much as all of them, and does nothing for the path |
| Give the path to the transaction's snapshot | It can change within a transaction, and autocommit writers share a snapshot |

Such a table has a hidden last column, which the binder compares with the path. The planner hands that constant to the table, as SQLite does for its table-valued functions.

## What `pg_dump` needed

- **The version.** Weir said 18, after its parser, and `pg_dump` 15 refuses a newer server. Weir's behaviour is compared with 15, and newer tools accept an older server, so it now says 15.
- **A view's key.** It was among the view's `reloptions`, which a dump repeats and PostgreSQL rejects. Shown as an index, it would have survived a trip through PostgreSQL, but come back as a view that is kept whole, and `--clean` would have tried to drop it.
  A reader with an empty path now gets it as a comment in the query. Other readers see `reloptions` as before.
- **`WITH NO DATA`,** which a dump says of every materialized view. The view is maintained from the start, and only refuses reads until `REFRESH`.
- **Dependencies on primary keys.** A dump adds keys last, and must hold back a view whose `GROUP BY` relies on one. That is found by binding the view again without keys.

## Cursors `WITH HOLD`

PostgreSQL writes their rows to a file at the commit. Holding them in memory would fail Django's `iterator()` on just the large tables that it is for. So the first mebibyte is computed at the commit, and the rest is read from the cursor's snapshot as it is fetched.
