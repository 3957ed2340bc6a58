# Waiters kept an advisory lock's holder from unlocking

**Status:** fixed

**Found by** an independent test of crowds.

**How it showed.** 1,300 statements waited for a session's advisory lock, and filled the worker. Its `pg_advisory_unlock` queued behind them for 30 s, and 500 of them got `57P03`.

**Cause.** A session's part of the reserve went by its snapshot and its writes. One that had only an advisory lock, or only `LOCK TABLE`, shared a part with its waiters.

**Fix.** A session with such locks ranks with those that have written. Any wait for a lock [leaves that part](21.8-waiting-statements-pass-memory.md) to the next holder.

**Test.** `nor_do_those_that_wait_for_an_advisory_lock`, in `weir/tests/sessions/crowding.rs`.

**Cost.** None.
