# A write waited for memory with its lock, for ever

**Status:** fixed

**Found by** an independent test of batches. A large `UPDATE` waited for memory that a load or a transaction held, and that waited for the `UPDATE`'s table. Staged updates also failed at once when several ran together.

**Cause.** Any write that held no memory waited without a deadline, whatever locks it had. A staged one took no turn at all.

**Fix.** Only a write that holds no lock waits without a deadline, and an autocommit write lets go of its locks to do so. One that needs its locks gives up after 20 s, and if it is autocommit it is rolled back and run again. Staged writes take turns too.

**Test.** `a_write_that_waits_for_memory_holds_no_lock`, in `crates/weir/tests/migrations/bulk_work.rs`.

**Cost.** A transaction's first write, and a write under an advisory lock, can now get `57P03` after 20 s.
