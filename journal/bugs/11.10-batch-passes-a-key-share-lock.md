# A batch replaced a row under FOR KEY SHARE

**Status:** fixed

**Found by** an independent test of the locks. It deleted the row and gave the key to another, without waiting.

**Cause.** Locks were derived from net changes, in which that looks like an update that keeps its key. One statement with a writing `WITH` had the same fault. And only the first 1,024 rows that a write left unchanged were waited for.

**Fix.** Each written row remembers whether it has lost a key. Transactions lock by that, and a commit request lists all the locks that its changes do not show.

**Cost.** A write that leaves many rows unchanged sends their keys to the leader.

**Test.** `a_batch_that_gives_a_key_to_another_row_waits_for_those_who_share_the_key` and `a_write_waits_for_a_row_that_it_leaves_unchanged_among_thousands` in `crates/weir/tests/sessions/locks/order.rs`.
