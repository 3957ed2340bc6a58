# A worker that has just restarted writes to a table that another has locked

**Status:** open

**Found by** an independent test of the locks.

**How it shows.** At `READ COMMITTED`, clients on three workers guard a counter with either `LOCK g IN SHARE ROW EXCLUSIVE MODE` or `UPDATE g SET id = id`. A worker gets `SIGTERM` and is started again about every 2 s. One transaction of each kind reads the same value, and both commit. The `UPDATE` is on the worker that has just started. It showed in 1 of 8 runs of 70 s, of about 440 commits each.

**Likely cause,** read from the code and not confirmed. A drain passes a worker that is not listening. That worker may have read its head before the drain was posted, and listen only afterwards. It has answered no drain, so `LockTable::informed_head` lets it grant a weak lock by that head.

**To try.** Have a worker grant no weak lock until it has a head that was proved after it began to listen. Not attempted.

**Expected failure.** None: no script hits that moment reliably.
