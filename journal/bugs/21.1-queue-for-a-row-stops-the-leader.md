# A queue for one row stopped the leader

**Status:** fixed

**Found by** an independent test of queues.

**How it showed.** 900 transactions each updated a row of their own, and then one that all shared. The leader computed for seconds and was voted out, and so was each successor. Of 1,500 transfers, one ended in a minute. With shared and exclusive locks in turn, 600 were enough.

**Cause.** Each waiter that held a lock searched for a deadlock through everybody ahead of it, and each release looked at every waiter. A lock on a table looked at each locked key, and a commit at each holder of a shared lock.

**Fix.** Holders and waiters are kept in groups of one strength and purpose, so a conflict takes a few searches. Queues are served from their heads. A new waiter takes a bounded look for a deadlock, and one linear search a few times a second finds the rest. [The design](../long-queues.md) has the details.
Requests that wait for an absent worker are no longer tried again at each entry.

**Test.** `commit/src/tests/crowds.rs` counts the work for 400 and 4,000 waiters, in five kinds of queue. `commit/src/locks/tests.rs` compares the table with the rules on random requests.

**Cost.** A deadlock that the short look misses, as in a crowd, is broken 0.1 to 0.3 s later. To break a cycle of waits for fairness, all of its waiters may pass the queue, and not only one.
