# A transaction that had only read got 40001 in place of its error

**Status:** fixed

**Found by** an independent test of the locks. A `FOR SHARE` query that divided by zero got `40001`.

**Cause.** An error was always confirmed against the latest rows, as a writer's must be.

**Fix.** A transaction that has written nothing is ordered at its snapshot, where the error was true.

**Cost.** None.

**Test.** `a_transaction_that_has_only_read_gets_the_error_of_its_snapshot` in `crates/weir/tests/sessions/locks/validation.rs`.
