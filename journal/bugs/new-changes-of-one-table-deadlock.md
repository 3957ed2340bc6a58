# Changes of one table deadlock beside a staged load

**Status:** open. The block has no effect, and can be run again.

**How it showed.** In an independent audit, a block of `ADD COLUMN`, `CREATE INDEX` and `CREATE MATERIALIZED VIEW` on one table got `40P01`, beside another change of that table and a staged `COPY`.
In PostgreSQL the first statement takes the only lock that is needed, so they would queue.

**Cause,** by reading. The block locks out writers only when it publishes. So it can declare its migration after a `COPY` has been told its columns, and before that has begun to stage rows.
The load must then wait for the migration, which changes the rows' shape. The migration waits for the load's lock, which keeps its columns as they were told.

**Not tried.** A lone statement steps back and declares again. A block cannot, since its rows and its draft use the ids that the aborted migration has spent. It could instead wait for the table's open `COPY`s before it declares,
if that wait took part in the search for deadlocks.

**Test.** Expected to fail: `tests/known-bugs/changes_of_one_table_deadlock.py`, within seconds. `make audit` names it as promise 30.
