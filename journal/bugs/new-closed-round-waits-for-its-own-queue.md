# A drain held all newcomers back for a transaction that it was itself holding back

**Status:** fixed

**Found by** an independent test of migrations, in which clients stalled for 25 s. The cause is from reading.

**Cause.** A transaction with a weak lock asked for a strong one, and queued behind a closed round that was waiting for it. The round ran its whole length, up to 16 s.

**Fix.** A worker answers at once if a transaction in the way has queued like that.

**Test.** The last case of `crates/txn/tests/drains/2-stragglers`.
