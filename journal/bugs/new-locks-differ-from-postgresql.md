# Three waits differed from PostgreSQL's

**Status:** fixed

**Found by** the random histories, and an independent test of the locks. `ON CONFLICT DO NOTHING` skipped a row that an open transaction was deleting. `SKIP LOCKED` skipped the parent of a deferred key. A duplicate under a deferred `UNIQUE` held up the update that would have freed its key.

**Cause.** A lock on a key did not say whether its holder was giving that up, and a parent was locked at the write.

**Fix.** A write that gives a key up also locks its *vacancy*. A write that finds the key taken waits for that alone, and keeps nothing. A deferred key's parent is locked when the check is due (`exec/src/write/parents.rs`), or at the transaction's first DDL.

**Cost.** A delete holds two locks for each key. A commit with deferred keys looks their parents up again, and takes one more round trip.

**Test.** The last two of `crates/weir/tests/sessions/locks/rows.rs`, and `the_parent_of_a_deferred_key_is_locked_when_its_check_is_due` there.
