# One table that could not be compared stopped all reads of its subscription

**Status:** fixed

**Found by** an independent test of [the wait for 0.2's tables](new-unverified-rows-mislead-a-query.md#followed-tables).

**How it showed.** After an upgrade, a row too large for the worker, or a role's limit on connections, made every followed table give `57P03` for good. So did an open transaction that kept a column from getting its type, for as long as it lasted and longer.

**Cause.** Reads waited for a comparison that failed each time.

**Fix.** Only that table stops, with `55000`. The first fix served it as 0.2 had left it, which was the older bug again.

**Test.** `a_table_that_cannot_be_compared_stops_alone_and_keeps_its_rows` and `reads_go_on_while_a_transaction_keeps_a_column_from_getting_its_type` in `crates/weir/tests/upstream/upgrade.rs`.
