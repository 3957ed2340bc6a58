# 4.7 A large build failed open transactions on other tables

**Status:** fixed

**How it showed.** A transaction read one account, another account was updated, and a view was built on an unrelated table. The `COMMIT` got `40001`.

**Cause.** When the leader's memory of written keys was full, it shed the oldest of all tables. Any write to such a table then conflicted with every read of it.

**Fix.** Keys are kept by table, and the table that has most sheds its oldest. That covers any bulk write.

**Test.** `crates/log/src/conflict/tests.rs`: `a_bulk_write_does_not_make_other_tables_conflict_as_a_whole`.
