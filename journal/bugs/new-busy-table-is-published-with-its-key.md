# A busy table was published without `REPLICA IDENTITY FULL`

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** Weir had no superuser, and a report was reading a table. A migration that then replaced the table's key got `55000` for its `UPDATE`.

**Cause.** If `FULL` failed, even for a lock, Weir published the table with its key.

**Fix.** Such a table waits until it can be locked.

**Cost.** It cannot be read in Weir until then.

**Test.** `a_table_that_is_too_busy_to_be_given_its_identity_is_not_published_meanwhile` in `crates/weir/tests/upstream/harm.rs`.
