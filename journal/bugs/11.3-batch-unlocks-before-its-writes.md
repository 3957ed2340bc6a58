# A batch released its advisory lock, and was then run again

**Status:** fixed

**Found by** an independent test of the clients. The second run overwrote what the next holder had written.

**Cause.** `pg_advisory_unlock` acted at once, though the statements before it had locked no row yet, and nothing could take the release back.

**Fix.** While work that was done under a lock may be run again, an unlock only counts. The lock goes when the statement ends, or the batch commits. If another statement or a reply comes first, the batch locks its rows, releases the lock, and is not run again.
Nor is one whose client has been told of a session lock that it took. Locks that only an abandoned run took by `SKIP LOCKED` or `pg_advisory_xact_lock` are released.

**Cost.** Such a batch fails at a later conflict, with `57P03` or `40001`. A write that unlocks one key and then waits for another still holds the first meanwhile, and so does a query that follows other work in its batch.

**Test.** The last three of `crates/weir/tests/sessions/locks/advisory.rs`.
