# `LOCK TABLE` passes the writers of a worker that has yet to rejoin

**Status:** partly fixed

**Found by** an independent test of [lapses](new-table-lock-lapses-unnoticed.md). A worker that was given up on runs statements for about 0.1 s before it is a member again.

**Cause.** A drain asks only members, and a commit counts only a member's lapses.

**Fix.** The locks that a worker has granted before it rejoins lapse when it does. That was checked only with the finder's script.

**What remains.** A transaction that also commits within that moment is not refused. To try: have a worker that means to rejoin grant no lock until it has.

**Expected failure.** `tests/known-bugs/table_lock_passes_a_rejoining_worker.py`.
