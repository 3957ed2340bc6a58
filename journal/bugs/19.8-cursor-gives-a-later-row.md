# A `SKIP LOCKED` cursor gives a row from after its `DECLARE`

**Status:** open

**Found by** an independent test of the manual's caveats.

**How it showed.** At `READ COMMITTED`, one job was deleted and another inserted under its key, and the cursor gave the new one. It left out a job whose key had changed.

**Cause.** Such a cursor keeps primary keys, and looks each up again when it is fetched.

**Fix.** Each `FETCH` could read the log's changes, and leave out the keys that were deleted. That was written, but never run, and is only a part: the log has a changed key as a deletion and an insertion, and a row that one transaction replaces as an update. To tell these apart, the writer must mark them in its commit.

**Test.** `tests/known-bugs/skipping_cursor_gives_a_replaced_row.py`, which is expected to fail.
