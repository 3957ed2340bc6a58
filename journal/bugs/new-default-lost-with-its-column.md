# What an open transaction put in a column missed that column's copy, and was dropped with it

**Status:** fixed

**How it showed.** Independent audits held an insert open while its column was replaced: `ADD d`, `UPDATE t SET d = c`, `DROP c`. The insert committed, and `d` was NULL.
That was so for a default or a serial whenever it committed, and for any value if it committed before the drop. PostgreSQL keeps the value, since the `ADD` waits for the writer.
A default also committed under a name from before a rename, though the column had lost that default and been copied.

**Cause.** A writer is carried over `ADD COLUMN`, so nothing made the copy come after it. And `renamed_destinations` refused a default only if it could recognize the column's successor.

**Fix.** An `UPDATE` that computes one column from another first waits for the open writers of its table that know another definition of either (`worker/migration/copies.rs`). [So do other copies](new-copies-that-did-not-wait.md).
A default is also refused if its column has both another name and another default. Refusing every default from before a rename was tried first, and failed a valid write under faults (`simulate 11`).

The same audit then paused the writer's worker, and the value was lost again. So if any worker has not answered, the copy first logs a rival, by which older writers get `40001`.

A transaction that both makes the successor and fills it does that by the rival which it publishes. A copy into a new table that refers to its source refuses the writers that are older than such a table.

One kind of writer is neither waited for nor refused: one whose column a client copies by reading it and sending the values back, [in a transaction without DDL](new-writers-that-a-copy-passed.md).
It has the effect that it would have had if it had begun after the copy, which is a serial order, and gets `42703` if it gave a value to a column that is gone by its commit.

**Test.** `crates/weir/tests/migrations/waits.rs`: `the_copy_of_a_column_waits_for_the_writers_that_did_not_know_its_successor`, `only_a_copy_waits_for_an_older_writer_and_it_heeds_the_lock_timeout`,
`so_is_one_that_the_copy_of_a_column_has_missed_but_none_that_knew_its_successor`, `so_is_one_that_a_copy_has_missed_in_a_block_or_into_a_new_table`, `two_copies_in_transactions_do_not_wait_for_each_other` and `a_default_does_not_commit_once_its_column_has_another_name_and_another_default`.

**Cost.** Such an `UPDATE` waits for as long as an older writer stays open. The first one that a worker runs on a column asks every worker, and waits 2 s for one that is silent and not yet marked down. The node protocol has a new call, and the log a new premise.
