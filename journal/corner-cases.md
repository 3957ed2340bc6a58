# Corner cases and inner rules that the manual leaves out

The manual had grown to 211 KB, and readers could not follow it. Each fix had added a clause to some sentence, and a limit on its size had been met by compressing those sentences.

| Option | Outcome |
|---|---|
| Keep every clause, in fewer words | Tried until release 0.3. It gave sentences that only their authors could read |
| Keep every clause, in plain words | Longer still, and the common case is hidden among the rare ones |
| **Keep in the manual what changes how one writes or runs an application, and list the rest here** | Chosen |

All of this is true of release 0.4. The headings are the manual's pages.

## Views

- A view uses an earlier view's groups if they have the same key and filter, and all its aggregates. An index or a materialization is dropped with the last view that uses it.
- Two lists that are joined to one row are aggregated separately, and each is multiplied by the other's count. Counts of an anti join are kept too, and so are counts of a `UNION`, `EXCEPT` or `INTERSECT` whose branches repeat no row.
- A join to either of two columns, `LATERAL (VALUES ...)` and `unnest(ARRAY[a, b])` are planned as a `UNION ALL`.
- To find a new view's heavy keys, Weir scans the indexes that the keys start from. So a heavy key whose first list is short is not found, and is computed at its first read. A learned read has its heavy keys prepared in the background.
- While a reader waits for a heavy key, the work on that view takes turns with reads on every worker. Otherwise it gets idle time.
- When unread heavy keys exceed their share, the costliest are kept, and the others are evicted like any key. If one of a key's two owners fails, the other copies it to a third worker.
- A miss is *wasteful* if it reads 128 rows and four times what it needs, or looks up columns that an index lacks. Misses that time out count too. Weir first builds an index for the read, or keeps its counts. If misses stay wasteful, it also keeps filtered rows, merged lists, and buckets for counts such as unread messages. It keeps aggregates of many-to-many joins, and shared sums or extremes, only if misses average 1,024 rows.
- A worker builds for two learned reads at a time. `weir_advice` shows no parameter values.
- If the log's time is too old for a read, the view is computed from the tables. A pipelined batch that reads a view or a window before it calls `now()` takes that view's time as its own. A window's time, rounded down to 10 ms, is `now()` for all the views of its statement.

## Queries

- Matching a query to a view treats `deleted = false` and `NOT deleted` alike.
- Before plans race, Weir reads up to 64 rows of each list, or a few rows of a range, and starts with a plan whose rows are that few. The others get turns once it has wasted some hundreds of rows. A prepared statement starts with its last winner. A range races against a key, and against a walk in the order of a `LIMIT`.
- A query is planned for its values when a parameter has a value that a partial index's condition names.
- A join of lists is sampled too, outside a transaction, once it has run for about 16 ms.

## Watching

- A listener has left too much unread at a 32nd of the worker's pool of memory. Once all listeners together have an eighth, the one with the most is disconnected.

## Transactions

- A serializable transaction may look at the schema, as through `pg_tables` or `to_regclass`, and then move its snapshot past a migration. Its commit then needs all the rows that it read to be unchanged since that look.
- A cursor that locks rows as they are fetched finds them by their primary keys. So it skips a row whose key has changed, and returns a row that has taken over a key ([since fixed](bugs/19.8-cursor-gives-a-later-row.md)). At `SERIALIZABLE` it gets `40001` for a row whose place in its order has changed.
- New keys and their parents are locked one by one up to 262,144, or as many as the voters have room for. Past that, `READ COMMITTED` locks the table unless that would deadlock. Otherwise the keys go without locks, and the commit gets `40001` if another transaction has taken one.
- `SKIP LOCKED` that does not fill its `LIMIT` has also seen that there are no more rows. A transaction that has taken some jobs still commits if others are added meanwhile, as if it had skipped those, unless another writer has read or searched for what it writes.

## Migrations

- `weir migrate` knows a file by its name and its first change, so `001/up.sql` and `002/up.sql` are different files. A file looks like an edited copy if it repeats a change of the other, or writes the same table from a folder of the same name. [This entry](running-a-file-once.md) has the reasons.
- It counts a query as a change if that locks rows, or draws from a sequence through a function or a view. A query that is added among statements which have run is tried as read-only, and the file is refused if that fails.
- It refuses a file that needs an earlier run's session state even if only queries are left, unless a run has reached the end of this very file. As in PostgreSQL, what a failed transaction did to sequences is not undone before it runs again.
- A transaction that has created a materialized view gets `40001` from a large load of its table only if the view replaces another view's index, or a statement was skipped or undone.
- After a `ROLLBACK TO` that undoes a large load, the next statement gets `40001` if the table or its parents have been written. A load is checked against the constraints that its table has when its turn comes.

## SQL

- An index on a materialized view can also be `UNIQUE` by a `row_number()`, or by a constant in each branch of a union.
- A followed table can gain a column under a view that takes its whole row, if the view has no `*` or name that would take up the new column.
- A query with a `FROM` is refused if it uses a name to which its own earlier `set_config` of `search_path` gives another meaning.
- A dump names the schema of each `citext` operator, or fails with `0A000`.

## Differences

- `CASE`, `coalesce`, `AND`, `OR` and `FILTER` do not keep a subquery from failing in these places: in its join condition or its `FROM`; for rows that a later `LIMIT` drops; beside a volatile function; in a query of over about 50 tables; and in a view's uncorrelated conditions and aggregates.
- `CREATE INDEX ... USING gin`, `gist` or `spgist` gives a notice that the index is a btree.
- A `regclass` has the type `text` within an array or a row too.
