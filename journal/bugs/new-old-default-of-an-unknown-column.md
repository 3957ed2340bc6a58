# A missed writer committed the old default of a column that it did not know

**Status:** fixed

**How it showed.** In an attack on [another fix](new-old-query-after-its-replacement.md). A column was added while a block was open, and its default was changed while that block's worker was paused.
A `strict` read then found no row, and a later one found the block's, with the old default.

**Cause.** A writer that a change has missed is refused by comparing its own catalog with the latest. For a newer column those look the same if it was added and given its other default in one migration, as tools do
with `ADD ... DEFAULT 1` and `DROP DEFAULT`. That waits for nobody, and must fail nobody.

**Fix.** Each worker notes when each default was last changed, from every catalog that its stream brings (`worker/src/migration/defaults.rs`). A commit is refused if its rows take one that was changed after its first write.
If it has moved on to that column since its insert, it holds that default like any other (`Writer::hold_later`).

An attack on the first version found that it failed blocks with no fault: one that had only changed a primary key, one whose default had been changed back, and one that a `SELECT *` had kept from moving on. Those commit.
A second attack found that the mending of the last of these moved on a block with an open cursor, and one that could reach only a half-finished schema. Those now stay.

**Test.** `crates/weir/tests/migrations/order.rs`: `a_writer_is_refused_if_it_was_missed_by_the_new_default_of_a_column_that_it_does_not_know` and the next three. For a stream that has skipped entries, the test in `defaults.rs`.

**Cost.** That writer gets `40001`, like any other that a change has missed. So, with no fault, does one that comes to the default later and cannot move on, where it used to commit the old one: after a prepared `RETURNING *`, or DDL that it has rolled back ([4.6](4.6-migration-fails-a-valid-write.md)).
A block moves on a little more often, after which a `SELECT *` that it has prepared can get `0A000`, as in PostgreSQL.
If its worker has had to skip entries, so may one that a single migration would have spared. Every worker looks through the tables after each change of the catalog.
