# A transaction was shown a sequence's value from before its own `RESTART`

**Status:** partly fixed

**Found by** an independent test of the locks.

**How it showed.** After `BEGIN; ALTER SEQUENCE s RESTART 50; SELECT nextval('s')`, `last_value` was still 1, so `setval('s', last_value + 10)` set the sequence back.

**Cause.** The value comes from the log, which learns of such a restart and its draws only at the commit.

**Fix.** `SELECT` from that sequence gets `0A000`, as it does in the transaction that creates one (`worker/src/system.rs`).

**What remains.** In both cases `pg_sequences.last_value` is NULL, even after a draw. And `ALTER SEQUENCE ... MAXVALUE` below the present value is accepted, and moves the value to that bound, where PostgreSQL gives `22023`. DDL is bound without the values of sequences. Neither has been attempted.

**Cost.** That refusal.

**Test.** `sessions::locks::sequences::a_transaction_is_not_shown_the_value_from_before_its_own_restart`. Expected to fail: `tests/known-bugs/sequence_is_bounded_below_its_value.py`.
