# A paused worker runs a statement whose client has long gone

**Status:** open

**Found by** an independent test of the fix for [late writes](new-unknown-write-lands-late.md). The client closed its connection, checked through another worker and wrote a newer value. The old statement then overwrote that.

**Cause.** The statement was still in the socket, and nothing looks whether its client has gone. PostgreSQL does not either, but has no second server to write through meanwhile.

**To try.** Drop the input of closed connections after a pause of the process. Not attempted.

**Expected failure.** `tests/known-bugs/abandoned_write_lands_after_ten_seconds.py`.
