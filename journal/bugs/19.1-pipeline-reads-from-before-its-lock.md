# A pipeline read from before its advisory lock

**Status:** fixed

**Found by** an independent test of the drivers. At `READ COMMITTED`, four clients took a lock by a query of a table, read a balance and wrote it back, in psycopg's pipeline mode. 400 additions left 100.

**Cause.** A batch that began with a query kept all its reads at one position, at any level, and a lock did not end that.

**Fix.** A query that calls a lock function or draws is never one of those reads. At `READ COMMITTED` each read of a batch has its own floor. A serializable batch that cannot move past its lock's last holder is run again with the lock held, if its client has seen nothing. See [floors and shortcuts](../floors-and-shortcuts.md).

**Cost.** Such a batch takes a snapshot as a block does. At `READ COMMITTED`, a read of tables that arrives later than its batch's first asks for a proof of its own.

**Test.** `the_next_holder_of_an_advisory_lock_reads_what_the_last_one_wrote` in `crates/weir/tests/sessions/shortcuts.rs`.
