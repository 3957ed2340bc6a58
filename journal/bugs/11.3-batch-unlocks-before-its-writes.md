# A batch released its advisory lock, and was then run again

**Status:** fixed

**Found by** an independent test of the clients. The second run overwrote what the next holder had written.

**Cause.** `pg_advisory_unlock` acted at once, though the statements before it had locked no row yet, and nothing could take the release back.

**Fix.** While work that was done under a lock may be run again, an unlock only counts. The lock goes when the statement ends, or the batch commits. If the batch must wait first, for a lock, a sleep or its client, it locks its rows, releases the lock, and is not run again.
(The first fix did so before any further statement. A second test found that `read; unlock; write` then nearly always got `57P03` beside a busy row.)
Nor is one whose client has been told of a session lock that it took. Locks that only an abandoned run took by `SKIP LOCKED` or `pg_advisory_xact_lock` are released.

**Cost.** Such a batch fails at a later conflict, with `57P03` or `40001`. A write of one row releases what it has unlocked before it waits. One of several rows, or with `RETURNING`, still holds the key meanwhile, since the unlock may be meant to follow a write. That can give a deadlock that PostgreSQL would not have.

**Test.** The last five of `crates/weir/tests/sessions/locks/advisory.rs`.
