# Some limits take advisory locks for rows that they drop

**Status:** open

**Found by** an independent test of the fix for 10.6.

**Cause.** A `UNION ALL` of limited queries is merged by its branches' numbers, which reads the first row of each. A volatile `WITH` query that is named twice is computed to its end before anything reads it. A recursion reads a row ahead.

**To try.** Read the branches in turn when their numbers lead the order. Share a `WITH` query through a buffer that is filled on demand. None of this has been attempted.

**Expected failure.** `tests/known-bugs/limit_leaves_locks_behind.py`.
