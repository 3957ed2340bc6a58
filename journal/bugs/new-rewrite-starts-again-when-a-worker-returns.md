# A rewrite started again when the lowest-numbered worker returned

**Status:** partly fixed

**Found by** reading the driver of migrations. The same reading showed that a silent worker's lock was taken away only once, so one that it posted again could outlive it.

**Cause.** The lowest-numbered worker that was up ran every waiting statement. The job that ends a lock finished after one success.

**Fix.** The log names the worker that is filling a table, and that keeps the job until it has been down for 10 s. No other may declare a copy while it is up, since a worker that replays the log sees states in which the job was its own. The job that ends a lock runs until the lock is seen to be gone.

**Test.** None. One that stopped and restarted each worker during a copy still saw a second copy in one run of twenty on an overloaded machine, beside a change of leader. A commit of the copy whose outcome is unknown ends that copy, which may be the cause. No test forces the race of the lock.

**Cost.** Format 5. A copy still starts again if its own worker dies, and now 10 s later.
