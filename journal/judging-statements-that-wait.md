# Judging statements that wait

**The problem.** [The test of histories](testing-histories.md) gives each statement one place, at which PostgreSQL must give Weir's reply without a wait. But Weir runs a statement before it locks, so one that waits may have its rows from a place where PostgreSQL would block.
The judge had two excuses for that, and both took the reply on trust:

- A write that had waited made its history *undecided*, whatever it had answered. A `DELETE` of two or three rows could have counted 0 or 4.
- Any error about rows or names was accepted wherever PostgreSQL would wait. So was `23505` for a key whose only holder then rolled back.

**Options.**

1. *Run the statement without its locking clause.* That was done for queries already. A write has no such form.
2. *Leave the statement waiting in PostgreSQL.* That existed too, but only for a statement in a block, and only after a failure, so never for an undecided history. It cannot judge an error that Weir gave without waiting.
3. *A second PostgreSQL that has only the committed rows.* It lacks the transaction's own writes, which at `READ COMMITTED` cannot be replayed on a later state.
4. *Roll back the other open transactions, and run the statement then.* What is left is just what Weir's statement reads: the committed rows and its transaction's own. It costs a replay of the history so far.

**The choice** is 4 in place of 1, together with 2. An error where PostgreSQL would wait must be confirmed in that way before the search goes on. A history that finds no order is always searched again with statements left waiting, now autocommit ones too.
If that fails as well, it is undecided only if the statement's reply is confirmed at one of the places where it would wait. Otherwise it is a failure.

**What it found** in Weir: nothing. On release 0.3, 683 histories at `READ COMMITTED` from seed 8800300 had 2,208 statements that were left waiting. One history was undecided, with its reply confirmed, and one failed.
That was 8800709, where PostgreSQL waits in spite of `FOR KEY SHARE SKIP LOCKED`, as in 4410447, and Weir skips the locked rows. The judge still reports that.

**A mistake on the way.** The first run stopped, because the search took a digest of PostgreSQL at a place where a session had a table to itself. Such a place is now passed over.

**Still not judged:** whatever follows the statement in an undecided history.

**Test.** `tools/fuzzer/src/history/search/tests.rs` gives the judge made-up replies, right and wrong.

## History 3200201

A `DELETE ... WHERE n1 IS NOT NULL` counted three rows just after its transaction had set `n1` to NULL everywhere, and the judge of the time expected one.
In [the script](bugs/history-3200201.txt) that `UPDATE` waits for other transactions, and meanwhile one commits three new rows. The `UPDATE` had read its rows before, so it missed those, as it would in PostgreSQL. The judge then gave each statement one place, and had run out of restarts.
Eight replays on release 0.3, under that release's judge, were each judged to the end with no failure. So it was a false alarm, of the same kind as 7700183. The replies of the first run were not all kept, so that rests on the replays and on reading the script.
