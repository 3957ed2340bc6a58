# One table that could not be compared stopped all reads of its subscription

**Status:** fixed

**Found by** an independent test of [the wait for 0.2's tables](new-unverified-rows-mislead-a-query.md#followed-tables).

**How it showed.** After an upgrade, a row too large for the worker, or a role's limit on connections, made every followed table give `57P03` for good. So did an open transaction that kept a column from getting its type, for as long as it lasted and longer.

**Cause.** Reads waited for a comparison that failed each time.

**Fix.** Once a comparison fails for another reason than a lock or a change at the upstream, or has waited 2 s to alter a table in Weir, reads no longer wait, and the log says so. The cutover is still refused. Such a table is served as 0.2 left it, which is the older bug.

**Test.** `reads_go_on_if_no_table_can_be_compared` and `reads_go_on_while_a_transaction_keeps_a_column_from_getting_its_type` in `crates/weir/tests/upstream/upgrade.rs`.
