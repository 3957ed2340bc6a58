# A new connection string waited for the old server

**Status:** fixed

**Found by** reading the code.

**How it showed.** If the upstream hung, `ALTER SUBSCRIPTION ... CONNECTION` took effect only after a timeout of a minute or more.

**Cause.** The applier learnt that its term was over only when it next wrote to the log.

**Fix.** The driver replaces the applier's task as soon as the string changes.

**Cost.** None.

**Test.** `crates/weir/tests/upstream/failures.rs`: `a_new_connection_string_does_not_wait_for_a_server_that_hangs`.
