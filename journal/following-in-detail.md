# Following PostgreSQL in detail

[docs/moving.md](../docs/moving.md) has the steps. These are the rarer cases of each, as of 0.4.0. [Another entry](following-postgresql.md) has the design.

## At the upstream

- Replica identities are set so that a migration can drop or replace a key. A superuser's event triggers live in a schema of their own, and set `FULL` in the very statement that drops the key.
  Without a superuser, tables with keys that you publish yourself are left alone. If you later publish a table with a list of columns, or give it a virtual column, PostgreSQL refuses to update it until Weir has noticed.
- `DROP SUBSCRIPTION` leaves the identities if another publication, or a slot such as wal2json's, may rely on them. A `GRANT` on a table can fail at the moment that Weir sets its identity.
- PostgreSQL refuses `SET EXPRESSION` on a published table's virtual columns.
- The watchdog also drops the slot while Weir keeps failing. Unless the role is a superuser, a smart shutdown waits until you end that session.
- Publishing a table locks out its writers, and setting `FULL` its readers too. A copy gives way to a migration that has waited a second for it, and that table is copied later. If a worker hangs in a copy, the upstream takes its locks back after 30 s.
- Each worker reads `sslrootcert`, or else `~/.postgresql/root.crt`, or else the system's authorities. Weir does not connect where libpq would read `~/.postgresql/root.crl`. `--follow` also obeys `PGSSLMODE` and `PGSSLROOTCERT`. `keepalives` and similar options are accepted.
- `CREATE SUBSCRIPTION` returns once the tables can be read, with a notice for each thing that Weir cannot have, such as a trigger.

## Reads

- Concurrent reads share their round trip to the upstream. A transaction above `READ COMMITTED` that begins by reading waits up to a second for it, whatever it reads. If its snapshot still proves too old for a followed table, it gets `57P03`, or `40001` once it has written.
- A follower reports itself through `pg_is_in_recovery()`, `in_hot_standby` and `transaction_read_only`, but still accepts views and tables of its own.
- After `pg_last_wal_replay_lsn()`, the session reads nothing older. `pg_last_xact_replay_timestamp()` is the time up to which Weir has every commit, so it advances while the upstream is idle.

## Collations

- `C` in an encoding other than `UTF8`, `LATIN1` and `SQL_ASCII` is refused like a libc locale. Ordering includes that in a window or an aggregate, `greatest`, `least`, `array_agg(DISTINCT ...)`, and ordering an array, a row or a `jsonb` that has such text.
- The option `collation = 'C'` keeps Unicode's case rules, whereas `COLLATE "C"` knows only ASCII's.
- Text that comes from no text column, such as `data ->> 'name'` or a parameter, has the upstream's default collation in any statement that reads a followed table.
- If a column's collation changes at the upstream, a view that orders it gets `0A000` on each read, and `weir status` names it. It answers again once it is replaced, or you ask for `C`, or the upstream goes back, which may take a copy.
- Weir compares `citext` by Unicode's simple case rules, and the upstream by those of its database. Where they differ, a key over `citext` holds up the cutover as `constraints`. `lower(mail::text COLLATE "C")` goes by ASCII in both. Two primary keys that only Weir finds equal stop their table.
- `pg_dump` makes plain text of every type that Weir lacks.

## Migrations

| At the upstream | In Weir |
|---|---|
| A write comes so close to a change that Weir cannot prove which column or label it meant. That takes a column dropped and another dropped or added, or several new labels | The table is copied again |
| Under `--follow`, a new partition gets rows before Weir can publish it | The table is copied again. While that partition is locked exclusively, the table's readers wait |
| A table with no TOAST is truncated, and is not published by name | The table is copied again |
| An object is created, dropped or renamed, of a kind that a `regclass`, `regtype` or similar column names | That column's table is copied again |
| The slot cannot be decoded | All tables are copied again |
| The expression of an index fails on a row | The table is copied again without that index, and `last_error` says so |
| A partition has its own generation expression, or is published without its root under `publish_via_partition_root` | The table stops. A stopped table is tried again now and then |

Views and grants stay with a table that is renamed. If it is dropped, its views pass to the next table with its name. A view survives the drop of a column if another column takes its name, unless that is in another place and the view has a `*` or a list of column aliases.

Weir computes generated columns, and checks each value against the stream, or else has the upstream compute it again. For that the role needs `USAGE` on the schema of any function or operator in the expression.
The text of a float or a `bytea` depends on the writer's settings. So a column that is generated from one stops its table, unless the stream has its values, as it does under `--follow` from PostgreSQL 18 on.

## The cutover

- It adds the constraints of domains and partitions too. Its warnings name the plain indexes that stay behind.
- `constraints` also covers a foreign key of one partition, the bounds of hash partitions of which some are missing, over 16 unique indexes of single partitions, and an operator class that Weir lacks. A `CHECK` over a type that Weir lacks is left out.
- It is refused while the role may not publish some table, or the upstream went away in the middle of a large transaction.
- Session defaults may come from the server's configuration, the database or a role, and a warning names each. `default_transaction_read_only` is copied only from a role, so you can stop the upstream's writers by making its database read-only.
- Other values that Weir does not support are `bytea_output = escape`, `transform_null_equals = on`, and an `lc_time` that is not English.
- A role's settings hold up the cutover only if that role has rights to some table. The subscription role's own value hides the server's only if `pg_hba.conf` allows it no physical replication.
