# A worker that pauses during an election loses its locks if another's lease has just ended

**Status:** open

**Found by** an independent test of the fix for 11.9. Its commit gets `40001` after a pause of 2 s.

**Cause.** An entry that revokes locks does so for every claim that was confirmed before it.

**To try.** Name the worker in the revocation. Not attempted.

**Expected failure.** `tests/known-bugs/short_pause_shares_a_revocation.py`.
