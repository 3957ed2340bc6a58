# A cycle of row locks was never found

**Status:** fixed

**Found by** an independent test of the locks. Three transactions waited for ever.

**Cause.** The search skipped the waiters ahead of one that wanted the same lock, though that one might not be waiting for them. And it ran only when a wait began.

**Fix.** Only a waiter that keeps its turn stands for those ahead. The leader also searches the whole graph each second.

**Cost.** One pass over the waiters each second.

**Test.** The last case of `crates/commit/tests/locks/2-deadlocks`.
