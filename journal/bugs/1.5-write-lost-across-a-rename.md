# 1.5 A write committed into a table or a column that had been renamed and copied, and was dropped with it

**Status:** fixed

**How it showed.** A table was rebuilt a statement at a time: rename, create, copy, drop. A transaction that was open before the rename committed
after the copy. Its row was acknowledged and gone. Replacing a column lost its value in the same way, and so did a `COPY` that was still receiving
rows.

**Cause.** A writer was carried over any migration that had read no rows in the same transaction.

**Fix.** No write commits under a name that has been changed since it was bound (`renamed_destinations`, in `plan/premise.rs`), whoever copies the rows
and however. That rests only on the log, which refuses a write to a table whose definition is newer than its snapshot. So that the writer
does not fail, a rename waits for it (`worker/migration/wait.rs`), and a transaction that comes to the table later moves its snapshot past the rename.
The leader's record of scans, by which a copy was guessed at, is gone.

**Test.** `crates/weir/tests/migrations/waits.rs`: `an_open_write_is_in_the_table_or_the_column_that_replaces_its_own`, `so_are_the_rows_of_a_copy`,
`a_transaction_that_comes_to_a_table_after_its_rename_writes_the_new_one` and `a_writer_whose_worker_did_not_answer_is_refused`.

**Cost.** A rename waits for as long as a writer of its table stays open, or a transaction that has read it and may write. A writer that it
[misses](4.6-migration-fails-a-valid-write.md) gets `40001` even if nothing is copied. Each change of the schema asks every worker, and waits 0.8 s (a rename or a rival 2 s) for one that is silent
and not yet marked down. Each statement of a block takes a lock that its worker's sessions share. `Migration` has a new field in the log, and `Submission` one fewer.
