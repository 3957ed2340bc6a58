# One election beside many locks set off dozens

**Status:** fixed

**Found by** an independent test of crowds.

**How it showed.** Six open transactions had each inserted 120,000 rows, and the leader was killed or restarted. Up to 60 elections followed, and the transactions lost their locks.

**Cause.** A worker reclaimed all its locks in one call, which the leader worked through in one step on the thread that Raft needs. Grants and releases were single steps too.

**Fix.** The leader works on locks in turns of a few milliseconds. A worker sends its claims in parts, and says when it has had the answer to the last. Until then its tables stay reserved, its transactions' commits are deferred, and each part renews its lease.
An owner gets all its locks back or none. A reply confirms a worker's locks only once all are back, so that a second election cannot bring back one that was revoked.

The fix showed another fault: the leader took calls about locks only when no commit was waiting. Six large commits in a row then cost their worker its lease. Polls now go before commits, and other calls get turns after each entry.

**Test.** In `commit/src/tests/crowds.rs`, `many_locks_are_reclaimed_and_released_in_short_turns` and the two after it. `log/src/stream/lock_lease/tests.rs` has the worker's side, and `so_do_more_locks_than_one_call_can_reclaim` real processes.

**Cost.** A field in the call, from format 5 on. Before that a worker sends its claims whole, and a new leader still takes them in turns. A write may meet a lock that a large transaction's commit is still releasing, and then waits for it.
