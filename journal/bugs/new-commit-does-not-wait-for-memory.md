# A `COMMIT` with deferred checks did not wait for memory

**Status:** fixed, but for DDL that reads rows

**Found by** an independent test of memory.

**How it showed.** While another session's cursor had the memory that statements share, a `COMMIT` with a deferred foreign key got `57P03` at once, and its transaction was gone.

**Cause.** Only queries and writes took a turn in the line for memory.

**Fix.** The deferred checks take one too (`session/src/transaction/statements.rs`). They change no row, so they can simply be run again.

**What remains.** `CREATE TABLE AS` still gets `57P03` at once, and so can other DDL that reads rows in a transaction. It has no effect. To run it again, its half-filled table must be given up and its statement staged under new ids. That has not been tried.

**Cost.** Such a commit can wait for 20 s, with its locks held.

**Test.** `sessions::crowding::a_commit_waits_for_the_memory_of_its_deferred_checks`. Expected to fail: `tests/known-bugs/create_table_as_does_not_wait.py`.
