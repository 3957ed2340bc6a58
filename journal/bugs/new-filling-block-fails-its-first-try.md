# A migration that fills a column failed its first try, and tools make no second

**Status:** fixed

**How it showed.** Beside 20 inserts a second, a block with `ADD COLUMN`, `UPDATE` and `CREATE INDEX` got `40001` five times in eight, and Django's block for `SET NOT NULL` twice. With a unique index before the `UPDATE` it failed every time.
Precedence belongs to a connection, so running the tool again was a first try too.

**Cause.** [4.2](4.2-migration-on-a-busy-table.md) gave such a block precedence only if a rival had come during its write. One that came between then and the publication defeated it.
And a block that had added a constraint could not move on to a later snapshot, since it had checked that on its first.

**Fix.** A superuser's block that has changed the schema and has read much takes precedence at once, after each write or DDL statement (`Losses::ask_in_advance`). A rollback ends it.
A block that moves on checks its constraints again (`Provisional::repeat`). Those three blocks then committed 24 times of 24 each, at 20 to 400 writes a second.

**Test.** The scene `migrations-at-the-first-try` in `tools/simulator/src/scene/precedence.rs`, run by `whatever_keeps_losing_comes_to_an_end`.

**Cost.** Three more round trips for each of up to 16 statements. The writers of what it has read wait until it is published, or until its client has been idle for 2 s. Before, they went first and it failed.

A block can still lose a true conflict over rows, as any serializable one can. That is so if the table is written between its first statement and its first DDL, as is likely when Rails sends `UPDATE` and then `SET NOT NULL`,
or by an open transaction that it has to wait for. The same statements in one batch, without `BEGIN`, are run again by Weir.
