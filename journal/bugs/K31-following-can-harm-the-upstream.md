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

**Open.** If the upstream restarts while Weir is stopped, the loop is gone and the slot stays. PostgreSQL runs no SQL when it starts, so only the options above would help.

## Replica identities

**Cause.** No fixed identity allows everything. With a key, updates fail once the key is dropped. With `FULL`, they fail once another publication lists some columns, or from version 18 on once the table has a virtual column.
A second unique index as the identity would go on refusing duplicates after the key had gone.

**Fix.** An event trigger (`upstream/src/publication/trigger.sql`) changes the identity within the statement that spoils it. Tables with primary keys then keep those, as in 0.2.

**Cost.** A query of the catalog in each `ALTER TABLE` and `DROP`.

**Open.** Only a superuser can make an event trigger, and nothing else runs within another session's DDL. For other roles Weir still chooses `FULL`, since replacing a key is the more usual migration,
and restores the key within a round. `SET UNLOGGED` fails for any table that is published by name.

The trigger reads the catalog at its transaction's snapshot, so at `REPEATABLE READ` it misses a table that was published since (`tests/known-bugs/event_trigger_misses_a_new_table.py`).
And of two subscriptions to one database, the first to end does not hand its record of identities to the other, so tables keep `FULL` (`two_subscriptions_leave_full_identity.py`). No fix has been tried for either.

**Tests.** `crates/weir/tests/upstream/harm.rs`. Expected failures: `tests/known-bugs/restarted_upstream_keeps_the_log.py` and `full_identity_refuses_column_lists.py`.
