# Locked table undoes the event trigger

**Status:** fixed

**Found by** an independent test of the fixes of following.

**How it showed.** On PostgreSQL 18, an upstream's serializable migration that replaces a key can have its `UPDATE` refused while another followed table is locked.

**Cause.** `pg_get_publication_tables` waits for that lock in `publication/trigger.sql`, and the timeout undoes `REPLICA IDENTITY FULL` too. That call is new since 0.2.

**Fix.** The trigger no longer lists the publication. It tries to drop the one table from it, which also sees the present. Each call that can wait for a lock has its own subtransaction, so its timeout undoes nothing else.

**Cost.** At `REPEATABLE READ` and above, one failed subtransaction for each altered table that has no key and is not published.

**Test.** `no_update_fails_after_a_key_is_dropped_while_another_table_is_locked` in `crates/weir/tests/upstream/replica_identities.rs`. Without the fix it fails on PostgreSQL 18, and not on 15.
