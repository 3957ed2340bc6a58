# Changes of one table deadlock beside a staged load

**Status:** fixed.

**How it showed.** In an independent audit, a block of `ADD COLUMN`, `CREATE INDEX` and `CREATE MATERIALIZED VIEW` on one table got `40P01`, beside another change of that table and a staged `COPY`.
In PostgreSQL the first statement takes the only lock that is needed, so they would queue.

**Cause.** The block locks out writers only when it publishes. So it can declare its migration after a `COPY` has been told its columns, and before that has begun to stage rows.
The load must then wait for the migration, which changes the rows' shape. The migration waits for the load's lock, which keeps its columns as they were told.
A lone statement stepped back and was declared again. A block could not, since its draft used the ids that the aborted migration had spent.

**Fix.** A transaction's first change of a table waits for that table's open `COPY`s, as in PostgreSQL (`RelationLocks::of_copy`). That leaves out a transaction which reads the table
during the backfill, and then begins a `COPY`. For that one the block steps back, and its statements are staged again under new ids (`jobs/src/restage.rs`), if its client cannot tell: none of its rows may depend on the new objects, and if it has read the
system tables or skipped a statement, no other change of its relations may have come first. Otherwise it still gets `40P01`, as does one that holds a lock of its own and meets a second deadlock.

Stepping back was built first, and was not enough by itself. The load that it let through renewed the table's indexes under the second block, which then got `40001`.

**Test.** `crates/weir/tests/migrations/queued_loads.rs`.

**Cost.** That first change asks every worker, and waits up to 350 ms for one that is silent. If the block steps back, the load waits a second for the deadlock to be found, and the backfill is done twice.
