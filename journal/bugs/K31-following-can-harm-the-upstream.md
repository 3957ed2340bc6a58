# K31 Following can harm the upstream

**Status:** partly fixed

**Found by** a reading of the manual against the promises.

**How it showed.** A key that was dropped while Weir was stopped made PostgreSQL refuse updates. And the upstream's log grows for as long as Weir is stopped.

The first fix, [`REPLICA IDENTITY FULL`](13.17-upstream-updates-fail.md), made it refuse updates of a table that was later published with a list of columns.

## The log

**Cause.** A slot that outlives its connection keeps the log.

| Option | Why not |
|---|---|
| Set `max_slot_wal_keep_size` | It takes a superuser, and would cost other people's standbys their slots |
| Refuse a server without that setting | That is every server as it is installed |
| A temporary slot | Every broken connection would empty and copy all tables |
| **Leave a loop running at the upstream** | Chosen. It takes only `REPLICATION` |

**Fix.** The loop (`upstream/src/watchdog.sql`) outlives its connection, and drops the slot once `max_wal_size` has been written since the slot was last used. It holds no snapshot, and gives way to `DROP DATABASE`.

**Cost.** One session. A long stop ends in a new copy. A smart shutdown waits for the session, unless the role can read the server's files and so see it coming.

**Since then.** The loop is gone if the upstream restarts while Weir is stopped, and PostgreSQL runs no SQL when it starts. So a new subscription [demands the setting](../one-history-of-an-upstream.md) after all, at the cost of one more step. The loop serves only a server that lacks it later, and the cluster is then not healthy.

## Replica identities

**Cause.** No fixed identity allows everything. With a key, updates fail once the key is dropped. With `FULL`, they fail once another publication lists some columns, or from version 18 on once the table has a virtual column.
A second unique index as the identity would go on refusing duplicates after the key had gone.

**Fix.** An event trigger (`upstream/src/publication/trigger.sql`) changes the identity within the statement that spoils it. Tables with primary keys then keep those, as in 0.2.

**Cost.** A query of the catalog in each `ALTER TABLE` and `DROP`.

**Open.** Only a superuser can make an event trigger, and nothing else runs within another session's DDL. For other roles Weir still chooses `FULL`, since replacing a key is the more usual migration,
and restores the key within a round.

## Old snapshots

**Cause.** The trigger read the catalog at its transaction's snapshot. At `REPEATABLE READ` it missed a table that had been published since, which then refused updates.

**Fix.** At that level it also asks `pg_get_publication_tables` and `pg_get_replica_identity_index`, which see the present. A table that has no key, and that the snapshot does not show to be safe, leaves the publication.

**Cost.** Weir publishes and copies that table again.

**Open.** The script that first showed this, `tests/known-bugs/event_trigger_misses_a_new_table.py`, still fails. Unlike the fix's test, its connection has run DDL before the trigger was made.
Such a connection seems to keep its list of event triggers until it next takes a lock, so the trigger misses one statement: it passes on a new connection, or with a `SELECT` of the table first. PostgreSQL decides at the start of a statement whether it has event triggers, before it takes the lock that would bring that list up to date.

So no trigger can guard a key against a transaction that is older than the trigger. These would, and neither has been built:

| Option | Price |
|---|---|
| Publish nothing until every older transaction has ended | No table is followed for as long as a dump, a report or a forgotten transaction lasts |
| Set `FULL` on every table while there is such a transaction | It adds to the upstream's log until the cutover, fails a `GRANT` now and then, and waits for that same dump |

## Two subscriptions

**Cause.** The first to end left its tables to the other, and took its record of their identities with it.

**Fix.** It hands that record to the other managed publications, or names the tables if it may not. An advisory lock makes subscriptions end one at a time.

## What a publication always costs

**Open.** `pgoutput` sends only what is published, and PostgreSQL itself refuses these statements for a published table: `SET UNLOGGED`, and in version 18 `SET EXPRESSION` of a virtual column. An event trigger that runs before a statement is not told its table.
`FOR ALL TABLES` allows the first, but makes every new table without a key refuse updates while Weir is stopped.

A `GRANT` takes no lock on its table, and fails with "tuple concurrently updated" if it meets `REPLICA IDENTITY FULL`, as it would beside any `ALTER TABLE`. An independent test of following found that. No lock that Weir may take keeps it out.

A decoder that needs no publication, such as `test_decoding`, would end the refusals. It would take a second parser and a plugin that not every server has, and has not been tried.

**Tests.** `crates/weir/tests/upstream/harm.rs`, and the last two in `replica_identities.rs`.
Expected failures: `tests/known-bugs/full_identity_refuses_column_lists.py` and `publication_fails_upstream_statements.py`.
