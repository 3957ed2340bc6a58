# 2.19 A pipelined batch had two values of `now()`

**Status:** fixed

**How it showed.** Before one Sync, and with no write, one view of `now()` gave two answers. It took a batch that came in pieces, and whose first read did not use the time.

**Cause.** The batch's `now()` was stored when its snapshot was fixed. A view that was read later chose another clock, but left the stored value.

**Fix.** It is no longer stored. It follows from the snapshot and from the clock that was read first (`ReadBatch::now`).

**Test.** `crates/weir/tests/sessions/transactions.rs`: `a_batch_has_one_clock_though_its_snapshot_is_fixed_before_it_reads_the_time`.
