# A transaction was shown a sequence's value from before its own `RESTART`

**Status:** fixed

**Found by** an independent test of the locks.

**How it showed.** After `BEGIN; ALTER SEQUENCE s RESTART 50; SELECT nextval('s')`, `last_value` was still 1, so `setval('s', last_value + 10)` set the sequence back.

**Cause.** The value comes from the log, which learns of such a restart and its draws only at the commit.

**Fix.** At first `SELECT` from that sequence got `0A000`, and `pg_sequences.last_value` stayed NULL. Now a read of a system table carries the states of the sequences that its transaction has made or restarted (`SystemRead::own_sequences`), so both show the true value.

## Bounds below the value

**How it showed.** After 11 draws, `MAXVALUE 8` was accepted and moved the value to 8. After `NO MAXVALUE`, `nextval` gave 9 again.

**Cause.** DDL is bound without the values of sequences, and the log knows only how many draws are reserved.

**Options.**

1. *The log refuses the change.* It would go by the reservation, and so refuse `MAXVALUE 12` after 11 draws. It would also change what a log of format 3 adds up to.
2. *The leader checks its own counter, and stops draws until the entry is applied.* That is exact, but it is a second kind of lock.
3. *The gateway asks the leader under the sequence's strong lock.* This was built (`txn/src/draws.rs`).

A statement of a transaction takes the lock at once, as `RESTART` does, and gets `22023` there. Its commit does not check again, since the transaction's own failed draws count at the leader. Any other change is checked when it has its locks, just before it is published.
An autocommit query used to give up its weak lock before it drew. That was harmless beside a `RESTART`, but would let a draw in between the check and the commit. It now keeps the lock to the end of its batch.

Two neighbours were fixed with it. `ALTER SEQUENCE ... START` moved a sequence that the same transaction had made. And a transaction that changed the bounds of a `CYCLE` sequence drew by the old ones, which now gets `0A000`.

**Cost.** As in PostgreSQL, draws wait for an open transaction that has narrowed their sequence.

**Test.** `sessions::locks::sequences`, most of which runs on PostgreSQL too.
