# Stopping a worker and then the leader holds up writes for 10 s

**Status:** open

**Found by** an independent test of the fix for 11.9.

**Cause.** The log still notes the stopped worker as a holder of locks, so the next leader waits a whole lease for it.

**To try.** Have a worker that stops end its lease. The fix of 11.9 stays, since two holders of one lock are worse.

**Expected failure.** `tests/known-bugs/orderly_stop_holds_up_writes.py`.
