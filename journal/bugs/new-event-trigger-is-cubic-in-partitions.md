# Weir's event trigger kept a partitioned table locked for minutes

**Status:** fixed

**Found by** an independent test of following. It came with the fix of [K31](K31-following-can-harm-the-upstream.md), and was never released.

**How it showed.** Dropping the primary key of 120 empty partitions took the upstream 39 s, under `ACCESS EXCLUSIVE`.

**Cause.** Each `ALTER TABLE` that the trigger ran fired it again, and every level then went on through its own outdated list of tables.

**Fix.** The trigger ignores its own statements, and those of any other Weir's trigger. 600 partitions now take under 5 s on a busy machine.

**Test.** `crates/weir/tests/upstream/replica_identities.rs`: `dropping_a_key_alters_each_partition_once`.
