# Releasing many advisory locks froze a worker

**Status:** fixed

**Found by** an independent test of crowds.

**How it showed.** `pg_advisory_unlock_all()` of 90,000 locks held its worker for over ten seconds, which cost other sessions their locks.

**Cause.** Each release walked the session's whole list of locks, at the worker and at the leader. Each commit of such a session walked it too.

**Fix.** Both keep an owner's locks in `HeldLocks`, where a release costs what it releases. Calls are bounded, and the leader takes them in turns. A session's last commit is noted once, and handed on when a lock is released.
To unlock all is one operation, from format 5 on. And each statement used to copy its session's locks, which now share a persistent map.

**Test.** `locks_are_released_one_by_one_at_the_same_cost_however_many_stay`, in `commit/src/tests/crowds.rs`.

**Cost.** A worker keeps about 80 bytes more for each lock.
