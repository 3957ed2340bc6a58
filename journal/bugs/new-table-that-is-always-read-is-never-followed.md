# Table that is always read is never followed

**Status:** partly fixed

**Found by** an independent test of the fixes of following.

**How it showed.** Without a superuser, a table that the upstream reads without a break is never followed.

**Cause.** Since the fix for busy tables, `upstream/src/publication/mod.rs` publishes none that it cannot lock within 100 ms.

**Fix.** Weir watches who holds a busy table for 2 s. If all of those have ended by then, it waits in the lock's queue for up to 2 s (`upstream/src/publication/busy.rs`). `weir_subscription_tables` says why a table is waiting.

**Cost.** The table's users stall until the transactions ahead of Weir have ended, for 2 s at most. After a wait in vain, Weir begins none for 15 s, which doubles up to 15 minutes.

**Open.** A table that longer transactions hold without a break is still not followed. `REPLICA IDENTITY FULL` takes an exclusive lock, and a stream without a gap takes one that keeps writers out. Every way round that harms the upstream:

| Option | Harm |
|---|---|
| Wait for as long as it takes | All users of the table stall for as long as its longest transaction |
| Publish it with its key | [A migration that replaces the key fails](new-busy-table-is-published-with-its-key.md) |

For writers alone, a new copy that begins after they have ended could take the place of the lock. That has not been tried. A publication of your own needs neither lock.

**Tests.** `a_table_that_is_never_free_is_followed_if_its_transactions_are_short` in `crates/weir/tests/upstream/harm.rs`. Expected failure: `tests/known-bugs/table_that_is_always_read_is_never_followed.py`.
