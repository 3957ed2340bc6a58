# A full worker refused pgjdbc's `COMMIT` and `ROLLBACK`

**Status:** fixed

**Found by** an independent test of the drivers. They got `53200`, and a pool gave the failed transaction to its next user.

**Cause.** That driver prepares both under a name, and every named statement needed room.

**Fix.** A session may keep four short statements that end a transaction without room for them.

**Cost.** A few kilobytes for each connection that are on no lease, and only on a full worker.

**Test.** `the_end_of_a_transaction_can_be_prepared_on_a_worker_that_is_full_of_statements` in `crates/weir/tests/sessions/drivers.rs`.
