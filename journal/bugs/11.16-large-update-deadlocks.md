# A large `UPDATE` in a transaction deadlocked with any write of its rows

**Status:** fixed

**Found by** an independent test of migrations. `BEGIN`, an `UPDATE` of 110,000 rows and `COMMIT` got `40P01` beside one autocommit write of one row.

**Cause.** The statement locked its rows, was then found too large for the log, and asked for the table's lock. The small write held a weak lock on the table while it waited for its row.
Two large updates deadlocked likewise, since each kept its writer's lock on the table.

**Fix.** The statement is measured before it locks any row (`Session::excess`), and undone with its reads. It also trades its writer's lock for a reader's while it waits for the table.

**Cost.** A first change of 10,000 rows or more that fits in the log is measured twice.

**Test.** `large_updates_in_transactions_deadlock_with_no_writer_of_their_rows` in `crates/weir/tests/migrations/large_writes.rs`.
