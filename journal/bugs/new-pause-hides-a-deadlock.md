# After a pause of its worker, a migration's deadlock was never found

**Status:** fixed

**Found by** an independent test of transactions. Both sessions waited for ever in a healthy cluster, and `pg_locks` showed no wait.

**Cause.** The cluster takes away a request for locks that are not firm when its worker is marked down. The waiter did not post it again, and the search for deadlocks goes by the requests.

**Fix.** A drain posts its request again when that has gone, in an open round and in the queue (`txn/src/relation_locks/drain.rs`).

**Cost.** A few entries a second for each such waiter, while its worker stays marked down.

**Test.** `a_deadlock_is_found_after_the_waiters_worker_has_been_marked_down` in `crates/weir/tests/migrations/deadlocks.rs`.
