# 4.6 A completed migration failed writes that it had not made invalid

**Status:** fixed by [locks on relations](../locks-on-relations.md), but for [a silent worker](new-change-passes-a-worker-that-is-down.md). The tests are `order.rs` and `refresh.rs` in `crates/weir/tests/migrations`. The text below is of the design before them.

**How it showed.** An open insert got `40001` from a backfill that set a default, from 260 migrations of another table, or from any `ADD COLUMN` if its block had
DDL too. A delete got `42P01` when a table that referred to its own was dropped, and a large insert `54000` from a long default.

**Cause.** Migrations waited for no writer, so one that could not be carried over had to fail. A rival that was forgotten was taken to have met every writer.

**Fix.** Such a migration waits (`worker/migration/wait.rs` and `writers.rs`). Old rivals fade into pairs of a table and a premise. A check against a table
that has been dropped is forgotten.

That left the transactions which came to a table late, or had DDL. Now each either is waited for or can get past the migration:

- One that has used nothing which has changed moves its snapshot on (`migration/drift.rs`, `session/transaction/moves.rs`), with its savepoints, cursors, deferred checks and DDL. It does so before it uses anything that would hold it back.
- Any other that the migration could fail is waited for as long as it is open, and not for 5 s. A table that a cascade may reach counts as used.
- A commit that is waiting for one migration is waited for by another, unless the two could be waiting for each other. Then the older goes ahead, and the commit may still get `40001`.
- One with DDL is carried over like any other. A rival records what it relied on, so that two changes which cross are still refused. Skipped DDL is tried again, and no longer relies on the whole schema.
- A commit takes the actions of a new foreign key (`exec/write/late.rs`), forgets a cascade into a table that has been dropped, and tells a value that was given from a default by the statement, not by the value.

Two suspicions were true. Writers that always overlap and last over 8 s kept a rename waiting, so the closed rounds now have no longest. A `REVOKE` in a block that also reads the table
waits for the open writers of the role. That stays: it is their rival, so either it waits or they fail. A lone `REVOKE` waits for nobody.

A transaction that had read a stored join which was then dropped conflicted with any write beneath it. Now, after such a conflict, it computes each key that it read from the tables of SQL, at its own snapshot,
and is judged by what that reads (`exec/sources.rs`). An independent audit compared that with the view's answers, for 25 shapes of view and 12 types of key: none of 553 writes that changed an answer let its reader commit.

Left open then: that falls back to whole tables beyond 256 keys or 2 s, for a view that goes by a window of time, for a large load, and a minute after the drop, when the log has forgotten the keys of the view's indexes.
The transaction then gets a `40001` that it need not, and loses nothing. These bound the work of a commit and the memory of the log. They could be raised, and would go only if a `DROP` waited for every reader.

A block that has read `pg_catalog` keeps to the schema that it was shown until it writes. So it could read a table that had been renamed meanwhile, and was then refused for writing it. A rename or a rival now waits up to 2 s for such a block,
and for as long as it is open once it has come to the table.

Left open then: one that is silent for longer gets `40001`, and loses nothing. To let its read move on would show it the old catalog with the new table, which is a wrong answer. To wait without bound would hang every tool
that inspects the schema on one connection while it migrates on another, as it may in PostgreSQL.
A `COMMIT` that is waiting for a migration, which would have to wait for it in turn, gets `40001` too. PostgreSQL also fails one side of a deadlock. A copy or a change in a block used to pass every writer that was waiting, for whatever.
It now does so only once somebody has waited for its own block (`Writers::is_awaited`), or its migration has been declared. That holds of every member of a cycle, so each deadlock is still broken.
But Weir does not follow the cycle, so such a block still passes a writer that is waiting for something else. To tell would take a graph of the waits on all workers.

Left open then: a cursor stays on its snapshot when its block moves on, and what it goes on to read is not recorded. So the block counts as having read its tables whole, and any write of them gives it `40001`.
No fix has been tried.

Left open then: a staged `COPY` queues behind a running migration of its table, which then cannot wait for it. If its block has read a view that the migration replaces, it cannot move on either. It gets `40001` if the migration has read
the table (seed 931510 of the histories), and loses nothing. Seed 941846 also needs a replaced view and a staged `COPY`, but no such read; its cause was not isolated. To let the load go first, it would have to fill the indexes of a migration
that is under way. That has not been tried.

Left open then: a block that reads a table, adds a column and fills it may lose a conflict. If its client tries again at once, it has precedence and cannot wait for the table's open writers, so they get `40001`, and lose nothing.
They [used to commit without the copy](new-retried-copy-passed-older-writers.md), which was worse. If it waited for them, it would lose to them again. A block that adds the column and fills it before it reads the table waits, and fails nobody.
The second try could wait before its first read, and stop new writers meanwhile. But nothing tells then that it is a second try, and not the client's next transaction. That has not been tried.

A block that a rename had passed, and that a later migration then stranded, got `40001` for writing the table. It now moves on to [a step between the two](new-old-query-after-its-replacement.md).

Left open then: a writer that comes to a replaced query or default and cannot move on gets `40001`, and loses nothing. It used to commit by the old one, which was worse. That is so if its rows break a new foreign key that is deferrable or has actions,
if it has since used something by the old schema that the new one lacks, if it has a savepoint and has twice updated a row that another writer then changed, or if it was stranded and the change missed its worker. To spare it, the change would have to wait for every open writer.

**Test.** `crates/weir/tests/migrations/moves.rs`, all but its last test. `crates/weir/tests/migrations/transactions.rs`: `a_migration_waits_only_if_neither_it_nor_a_transaction_could_come_second` and
`a_writer_relies_on_the_names_that_it_used`. `waits.rs`: `migrations_end_among_transactions_that_always_overlap_and_fail_none`, `a_write_outlives_the_other_table_of_a_foreign_key` and
`a_long_default_does_not_make_an_open_write_too_large`. `crates/cluster/src/rivals.rs`: `a_rival_that_is_forgotten_still_forbids_what_it_did`.
`crates/weir/tests/migrations/stored.rs`: `a_dropped_join_makes_rivals_only_of_the_writers_beneath_the_key_that_was_read`. `order.rs`: `a_rename_waits_a_while_for_a_block_that_has_read_the_catalog`.
`copies.rs`: `a_block_that_nobody_waits_for_waits_for_a_writer_that_is_waiting` and `a_deadlock_of_three_blocks_is_broken`.

**Cost.** That of [1.5](1.5-write-lost-across-a-rename.md). A migration in a block that has read rows which the writer changes now gets the `40001`.
If it renames, that is so even for a writer that only might have written what it renames, where both used to commit.
Blocks that are new to a table are stopped while a migration takes its turn, even at a read. The cluster's state has a new field.
A rename waits for a block that has only read its table, and for one that an earlier migration has left unable to move on. A rival waits for one that may yet write what it read. Newcomers may be stopped for twice as long as such blocks have been seen to last.
A change with work to do asks every worker before it is declared. `Rival` has a new field, so the log is `weirlogA` and the store's format 15.
A commit that has outlived a stored table may compute for 2 s. A rename, a rival, or a new query or default waits 2 s for an idle block that has read `pg_catalog` and may write, once for each such block.
