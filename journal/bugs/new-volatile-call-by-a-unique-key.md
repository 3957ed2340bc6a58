# A volatile function is refused under a `LIMIT`, though a unique key picks one row

**Status:** open

**Found by** an independent test of the fix for 10.6. Release 0.2 answered it rightly.

**Cause.** `has_at_most_one_row` knows only primary keys, since stored plans rely on it and a unique index can be dropped.

**To try.** A second form of that test for refusals, which may use any unique key. The fix of 10.6 stays, since wrong values are worse than `0A000`.

**Expected failure.** `tests/known-bugs/volatile_call_by_a_unique_key_is_refused.py`.
