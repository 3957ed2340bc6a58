# 10.1 A `DROP INDEX` let a transaction overwrite an acknowledged write

**Status:** fixed

**Found by** an independent test of partial state.

**How it showed.** A deposit was acknowledged, a transaction took its snapshot, and an index was dropped. The transaction then read the balance through that index, got the row from before the deposit, and committed over it.
Its change carried the wrong old row, so a view's sum and another index were left wrong too.

**Cause.** A worker stops following an index that is absent at the end of a batch of entries, before it patches anything. So the index's cells missed the writes that came before the drop in that batch.
They stayed in the cache until a later pass freed them. A flag said that they were dead, but only some readers asked. The same held for the answers that rested on them, for the indexes that `TRUNCATE` or a load replaces, and for one dropped index of a materialization that had others.

**Fix.** The flag is gone. Each shape has a frontier, beneath its operator's if it has one, and every version of a cell names it. Reading a cell and checking an answer already went through the frontier.
Ending it is now the only way to stop following a shape, so no reader can forget to ask. A version with no frontier is never current.

The indexes that 0.2 has left wrong are [found and rebuilt](../verifying-indexes.md) after the upgrade. A write that it has lost cannot be brought back.

**Cost.** Checking a dependency on a table's cell loads one more shared cache line. A worker follows at most 65,535 shapes and operators together, and caches no others.

**Test.** `no_cell_can_be_read_past_a_change_that_a_migration_kept_from_it` in `crates/dataflow/src/operators/tests/mod.rs` drops indexes and empties tables at random. It fails with the planted bug `ReadCellOfDroppedIndex`, which is the old behaviour.
