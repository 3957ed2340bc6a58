# A query that waited for memory took or freed its advisory locks twice

**Status:** fixed

**Found by** an independent test of memory.

**How it showed.** A session locked a key twice, and unlocked it once in a query that was short of memory. A rival then got the lock.

**Cause.** Such a query lets go of its memory, waits, and is run again. Each run made its calls anew.

**Fix.** A statement notes its calls and their answers. A later run is given those, and makes only the calls that come after them (`exec/src/lock_calls.rs`). It also computes its subplans again, so that it comes to the same calls.
To take the calls back between runs, as a write does, was rejected: the client may have been told of a lock already, and a cursor's run spans other statements.
Of a query's other effects, `setval`, `set_config` and `pg_notify` are made by the session once all rows are computed. `nextval` draws again, which leaves a gap.

At first nothing asked whether a later run had used up the noted calls. One that made fewer, as under `random() < 0.5`, kept a lock that it did not report. It now gets `53200` too.
That is tested before the run's first new row as well as at its end, since a driver that fetches one row never asks for the end.

**Cost.** A query that has made over 1,024 such calls, or would make others in its next run, gets `53200` instead of waiting. As after any error, it keeps the session locks that it has taken.

**Test.** `sessions::crowding::a_query_that_waits_for_its_memory_calls_each_advisory_lock_once`, and the test after it.
