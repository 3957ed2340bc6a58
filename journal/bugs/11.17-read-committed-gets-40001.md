# READ COMMITTED got 40001 after a large insert or an election

**Status:** fixed

**Found by** an independent test of the locks. Neither transaction had lost a lock.

**Cause.** Past 32,768 keys, new keys and their parents got no lock at all. And a reclaimed lock did not say since when it had kept its row, so it was of no use once the leader had forgotten which rows were written.

**Fix.** Too many keys of any kind lock their table. They are counted by table, and without repeats. A claim carries the position of its grant.
If two large loads of one table would deadlock that way, the second goes on without those locks, and only its commit checks the keys. That one can still get `40001`.

**Cost.** A transaction that has inserted over 32,768 keys keeps the table's other writers waiting. Claims have a new field in format 3.

**Test.** The last two of `crates/weir/tests/sessions/locks/order.rs`, and the last case of `crates/commit/tests/locks/4-failures`.
