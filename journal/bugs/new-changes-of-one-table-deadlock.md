# Changes of one table deadlock beside a staged load

**Status:** open. The block has no effect, and can be run again.

**How it showed.** In an independent audit, a block of `ADD COLUMN`, `CREATE INDEX` and `CREATE MATERIALIZED VIEW` on one table got `40P01`, beside another change of that table and a staged `COPY`.
In PostgreSQL the first statement takes the only lock that is needed, so they would queue.

**Cause.** Not found. Such a block takes its table's lock in two steps, against other DDL and then against writers, which is the place to look.

**Test.** Expected to fail: `tests/known-bugs/changes_of_one_table_deadlock.py`, within seconds. `make audit` names it as promise 30.
