# `nextval` gave one value twice in a transaction

**Status:** fixed

**Found by** an independent test of the fix for 10.6.

**How it showed.** After its snapshot had moved, a transaction's next statement repeated the last one's draw. A cursor with a subplan repeated a value, or panicked, if another statement ran between two fetches.

**Cause.** A row that waits for a call puts its draws back. A move carried the list of draws over, but not the flag by which it is cleared, so an earlier statement's were put back too. In 0.2 that took an advisory lock or a costly row. A cursor could stop with its next row half done, and kept that state in the transaction.

**Fix.** A move clears the list. An evaluation that hands on rows withdraws the next row's call, and the state of a waiting row belongs to its own plan.

**Test.** `no_draw_repeats_when_a_snapshot_moves_or_a_cursor_waits`, in `crates/weir/tests/sessions/harm.rs`.
