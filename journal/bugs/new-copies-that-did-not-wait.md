# Other ways to copy a column still left an open writer's value behind

**Status:** fixed

**How it showed.** An independent audit repeated [the loss of a default](new-default-lost-with-its-column.md) with other copies: `UPDATE t SET d = 1 WHERE c = 1`, an upsert of the table into itself,
and `INSERT ... SELECT` into a new table. The writer committed, `c` was dropped, and its value was nowhere. PostgreSQL keeps it in each case.
A plain copy lost it too, if its block had taken precedence for another table, or if the writer had once waited for a copy of its own.
And after `SET DEFAULT`, one idle writer held up every `UPDATE t SET total = price * count WHERE id = $1`.

**Cause.** Only an `UPDATE` whose values came from other columns counted as a copy, and it waited after any change of those columns. A transaction with precedence waited for nobody.
One that had waited was exempt from others' waits for good, and a worker remembered a column as safe though it had passed such a writer.

**Fix.** A copy names its *successors* (`worker/migration/copies.rs`): the column that it fills by others' values or tests, or the table that it fills from others. It waits for the writers that lack those.
A changed definition counts only for a copy in bulk. Precedence spares a transaction only the waits that it has made already, and the exemption ends with the wait.

A lone statement that was running, and a writer whose own copy was waiting, were [still left behind](new-writers-that-a-copy-passed.md).

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_copy_waits_whether_it_goes_by_a_test_an_upsert_or_another_table`, `what_ran_before_a_change_does_not_wait_for_its_older_writers`,
`a_copy_waits_though_its_block_has_taken_precedence_for_another_table` and `a_writer_that_waits_for_a_copy_of_its_own_is_passed_only_then_and_only_by_a_block`.

**Cost.** More statements ask every worker once, and wait for an older writer if they fill a column or a table that it does not know. The call between workers has changed.
