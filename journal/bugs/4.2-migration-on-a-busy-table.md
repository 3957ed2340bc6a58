# 4.2 Everyday migrations never committed on a busy table

**Status:** fixed

**How it showed.** `ADD COLUMN` with an `UPDATE`, a new table with a reference to it, and `UPDATE` with `SET NOT NULL` got `40001` on every try. As a batch they were run again for ever.

**Cause.** Only commits without DDL could ask for precedence, and a block's ended after 2 s however long its work was. A foreign key on a column that an earlier statement had added counted as a read of the whole table.

**Fix.** A transaction with DDL asks for precedence at its first loss, and keeps it until it is published. A block's is renewed while it is at work. Such a foreign key holds without a read.
A batch that goes on losing is held to the `statement_timeout` of its first run.

**Test.** The scene `migrations-beside-writes` in `tools/simulator/src/scene/precedence.rs`, run by `whatever_keeps_losing_comes_to_an_end`.

**Cost.** The table's writers wait while such a migration runs, its backfills included.
