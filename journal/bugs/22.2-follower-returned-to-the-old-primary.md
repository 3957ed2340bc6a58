# A restart took a follower back to the old primary

**Status:** fixed

**Found by** an independent test of following. 101 rows became 1, and the cluster was healthy.

**Cause.** Each term chose the first primary, and any other history was a reason to copy.

**Fix.** The host with the followed history is preferred. A server that lacks a write which Weir has is not followed until `ALTER SUBSCRIPTION ... SET (copy_again)`. See [one history](../one-history-of-an-upstream.md).

**Cost.** A failover that loses a write, a restore or `pg_upgrade` stops the follower until an operator acts. Format 5 records the last write.

A server that was restored on the same timeline [needed more](new-restored-upstream-passed-for-a-lost-slot.md).

**Test.** `neither_a_restart_nor_a_cutover_goes_back_to_the_old_primary`, `a_failover_that_loses_a_write_waits_for_the_operator` in `crates/weir/tests/upstream/history.rs`.
