# A staged `UPDATE` at `READ COMMITTED` got `40001` for an unrelated write

**Status:** fixed

**Found by** an independent test of transactions. Any write of a parent table failed the commit. After `ROLLBACK TO`, any write of the updated table failed the next statement.

**Cause.** A staged write counted as having read whole tables, at either level, and locked only its own.

**Fix.** In a transaction at that level, the rows that it starts from do not count as read. It locks the tables in which its constraints look, and starts again when it comes to a new one (`session/src/transaction/large_write.rs`). Its reads are forgotten if it is undone.

**Cost.** The writers of those tables wait until the transaction ends.

**Test.** `at_read_committed_one_does_not_fail_for_the_writes_of_others` in `crates/weir/tests/migrations/large_writes.rs`.
