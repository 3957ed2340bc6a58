# The order of foreign keys

Weir used to take all the actions of foreign keys first, a key at a time for all its rows, and to check `NO ACTION` last. That is simple and reads in bulk.
But where one statement reaches a row through several keys, it could succeed where PostgreSQL fails, fail with another code, or leave other rows.

## What PostgreSQL does

A test of random graphs of keys (`crates/exec/tests/exec/random_keys.rs`) agrees with PostgreSQL 15 on these rules.

- There is one queue of events for the whole statement. Each edited row adds one for each key that refers to it, oldest key first, and then the checks of its own keys.
- The rows that an action edits add theirs at the back. So a cascade goes level by level, and a `NO ACTION` on the first level fails before the second level deletes its row.
- `NO ACTION` differs from `RESTRICT` in two ways only: it can be deferred, and it passes if another row has taken the key.
- The check of a row that has since been written again is passed over. In return, a row that the transaction has already written has *all* its keys checked, changed or not.
- Changing a column's type makes its keys anew, and so the youngest.

## Options

| | |
|---|---|
| A query for each event | Exact, and a round trip for each row |
| A key at a time for all rows, oldest first | Cheap, and wrong. Let `x` cascade from row 1 and hold on to row 2, and `y` do the reverse. Deleting both fails in either order of the rows, and this would succeed |
| Events one by one in memory, with a level's reads made together | Chosen |

A level's referrers are read with one query for each key, and then follow the level's edits in memory. Those edits are all worked out before any is stored,
so the keys that they look for are fetched together too. Deleting or renumbering 2,000 rows with two levels beneath them takes 40 to 48 requests.
If no action edits a table, only the keys that it still refers to are read, and not its rows.

A foreign key now keeps its age in the catalog, which raised the formats of the store, the log, the protocol and backups.

## What remains

- Rows have their turns in the order of their primary keys, with those that the transaction has written last. PostgreSQL's order is that of its plan and its pages:
  through an index, it may find a row that it has written at its old place. The history fuzzer excludes no keys, so it could report such a case.
  It did while the order was that of the shards: renumbering a tree failed here, because a child was checked before its parent had moved it.
- Keys that a change of type makes anew keep their order. In PostgreSQL they take that of their rows in `pg_depend`, which a vacuum can upset: the same script then
  cascades one day and is restricted the next. The history fuzzer met that once, and now sorts that table first.
- If a row takes a key that a later row of the same statement gives up, as in `SET id = id + 1`, PostgreSQL refuses the statement. Weir allows it,
  and then each key acts on all those rows at once, so that no referrer moves twice.
- A key that is added while another transaction adds one takes its age from its statement's snapshot, and not from its commit.
