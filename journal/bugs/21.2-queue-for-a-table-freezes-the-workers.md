# A queue for a table's lock froze the workers

**Status:** fixed

**Found by** an independent test of queues.

**How it showed.** 450 transactions waited for `LOCK TABLE`, and all workers computed for tens of seconds without a pause. 150 copies of one `ALTER TABLE` did not end in 40 s.

**Cause.** Each second, each waiter searched for a deadlock by itself. A search tried each pair of waiters, and each pair walked the queue. Besides, each waiter had a request in the log, which every command copied and every waiter went through at each entry.

**Fix.** A worker makes one linear search for all its waiters, with the code that the leader uses for rows. Only four of a worker's transactions ask the log for one lock at a time, and the others line up at the worker.
Requests in the log are indexed by relation. Of those who wait for the same weak locks, one watches the stream. [The design](../long-queues.md) has the details.

**Test.** `weir/tests/sessions/locks/queues.rs` counts commit requests for 15 and 150 waiters, and plays deadlocks among those who have no request in the log.

**Cost.** Beyond four waiters at a worker, the queue is first come, first served only within that worker, and the workers take turns. A transaction whose line is waiting for it passes that line after a second or two.
The lines need format 5.
