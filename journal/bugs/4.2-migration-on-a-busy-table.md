# 4.2 Everyday migrations never committed on a busy table

**Status:** fixed

**How it showed.** `ADD COLUMN` with an `UPDATE`, a new table with a reference to it, and `UPDATE` with `SET NOT NULL` got `40001` on every try. As a batch they were run again for ever.

**Cause.** Only commits without DDL could ask for precedence, and a block's ended after 2 s however long its work was. A foreign key on a column that an earlier statement had added counted as a read of the whole table.

**Fix.** A transaction with DDL asks for precedence at its first loss, and keeps it until it is published. A block's is renewed while it is at work. Such a foreign key holds without a read.
Since migration tools do not try again, a block that has changed the schema checks a wide write at once. If that has lost already, it takes precedence, moves on to a newer snapshot and runs the write again (`undo_if_lost`).
A batch that goes on losing is held to the `statement_timeout` of its first run.

**Test.** The scene `migrations-beside-writes` in `tools/simulator/src/scene/precedence.rs`, run by `whatever_keeps_losing_comes_to_an_end`.

**Cost.** The table's writers wait while such a migration runs, its backfills included. A block still needs a second try if it read the busy table before its first DDL, or if it has a savepoint by then.
[A later fix](new-filling-block-fails-its-first-try.md) covers a rival that comes only after its write, and a block that has added a constraint.
