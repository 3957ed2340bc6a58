# READ COMMITTED got 40001 after a large insert or an election

**Status:** fixed, but for keys that go without locks

**Found by** an independent test of the locks. Neither transaction had lost a lock.

**Cause.** Past 32,768 keys, new keys and their parents got no lock at all. And a reclaimed lock did not say since when it had kept its row, so it was of no use once the leader had forgotten which rows were written.

**Fix.** New keys and their parents are locked one by one, up to 262,144 for a table or as many as the leader has room for. Beyond that, `READ COMMITTED` locks the table. If that would be a deadlock it goes without, and its commit reads those keys again. So it gets `40001` only if another transaction has taken one of them, or deleted a parent.
A serializable commit now reads its keys again however many they are. It used to give up at 65,536. A claim carries the position of its grant.

The first fix locked the table from 32,768 keys on, at both levels. A second test found that an ordinary import then stopped all other writers of its table, and could fail them with `40P01`.

**What remains.** That `40001`. The leader's memory is bounded, so it cannot keep a rival from each key, and the table's lock would turn a rare failure into a certain `40P01`.
A higher limit would only move it. A voter of 2 GiB has room for about 745,000 locks in all, and one transaction may insert 1,445,000 rows, each with several keys.
To try: leave the keys at their worker, and have the table's other writers ask it. That has not been tried. Expected to fail: `tests/known-bugs/large_insert_loses_a_key.py`.

**Cost.** A large insert in a transaction takes a round trip for each 16,384 keys, and the leader's memory for them. Past the limit, one at `READ COMMITTED` keeps the table's other writers waiting. Claims have a new field in format 3.

**Test.** `a_large_insert_locks_its_keys_and_their_parents` and the last test in `crates/weir/tests/sessions/locks/order.rs`, and the last case of `crates/commit/tests/locks/4-failures`.
