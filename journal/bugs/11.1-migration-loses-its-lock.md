# A migration at `READ COMMITTED` lost its lock, and then a write

**Status:** fixed

**Found by** an independent test of migrations. A transaction renamed a table, copied it and dropped it. An `INSERT` that had been waiting for its lock committed into the old table, and both succeeded.

**Cause.** A migration gave up its locks to break a deadlock, or lost them when its worker was marked down, and silently took them again. That is sound only if its reads are validated, and at this level they are not.

**Fix.** At `READ COMMITTED`, a lock that keeps out writers is *firm* once a statement can run under it, like one that `LOCK TABLE` took (`RelationLocks::rely_on_locks`). It is never given up, it outlasts its worker by the whole lease,
and a transaction that has lost it gets `40001` at its next statement or its commit. `LOCK TABLE` now also makes firm a lock that the migration held already.
We could instead have counted the locked tables as read after a lapse. But the writer that is let through nearly always writes them, so the migration would fail anyway, only later.

**Cost.** Such a migration gets `40P01` in a deadlock, as in PostgreSQL. If its worker dies, the table's writers wait for the lease of 10 s.

**Test.** `crates/weir/tests/migrations/read_committed.rs`.
