# 4.6 A completed migration failed writes that it had not made invalid

**Status:** partly fixed

**How it showed.** An open insert got `40001` from a backfill that set a default, from 260 migrations of another table, or from any `ADD COLUMN` if its block had
DDL too. A delete got `42P01` when a table that referred to its own was dropped, and a large insert `54000` from a long default.

**Cause.** Migrations waited for no writer, so one that could not be carried over had to fail. A rival that was forgotten was taken to have met every writer.

**Fix.** Such a migration waits (`worker/migration/wait.rs` and `writers.rs`). Old rivals fade into pairs of a table and a premise. A check against a table
that has been dropped is forgotten.

Still open. A transaction gets `40001`, and loses nothing, if

- it used what a migration changes, and wrote the table in question only afterwards: over 5 s after its last statement, or without having named that table before;
- it comes to the table after the migration and cannot move its snapshot, since it has a savepoint, an open cursor, a deferred check or DDL, or has read `pg_catalog`, or the table since; or
- it has DDL, and the migration needs a backfill or a check and is published by the cluster.

A block whose delete cascades into a table gets `40001` from a rename of that table or its key, and `42P01` if it has been rebuilt. A delete still gets `23503` from a new foreign key that would have cascaded. A row that is deleted and inserted again gets `42703` for a dropped column that it never named.
A read of a view whose stored table is dropped conflicts with more writes than it did.

The history fuzzer excuses a `40001` across any rename of a write's target (`renames_its_target` in `tools/fuzzer/src/history/record.rs`). That is wider
than its excuse was before, and must go with this bug. Two suspicions have not been tried: that a `REVOKE` in a block that also reads the table waits for the
role that it revokes, and that writers which always overlap and last over 8 s keep a rename waiting.

**Test.** `crates/weir/tests/migrations/transactions.rs`: `a_migration_waits_only_if_neither_it_nor_a_transaction_could_come_second` and
`a_writer_relies_on_the_names_that_it_used`. `waits.rs`: `migrations_end_among_transactions_that_always_overlap_and_fail_none`, `a_write_outlives_the_other_table_of_a_foreign_key` and
`a_long_default_does_not_make_an_open_write_too_large`. `crates/cluster/src/rivals.rs`: `a_rival_that_is_forgotten_still_forbids_what_it_did`.

**Cost.** That of [1.5](1.5-write-lost-across-a-rename.md). A migration in a block that has read rows which the writer changes now gets the `40001`.
If it renames, that is so even for a writer that only might have written what it renames, where both used to commit.
Blocks that are new to a table are stopped while a migration takes its turn, even at a read. The cluster's state has a new field.
