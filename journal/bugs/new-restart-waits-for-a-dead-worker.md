# A restart of most voters waits for a worker that is down

**Status:** open. It is the price of [14.3](14.3-old-log-passes-known-workers.md).

**Found by** a review of the tests that had to change for that fix. One worker of three is killed, and the voters restart on intact disks. Nothing is served until that worker is started, even empty, or recovery is forced.

**Cause.** The silent worker may be the only one with the last acknowledged writes, if the voters are on old disks.

**Why it was not fixed.** A [folder's mark](../telling-a-copy.md) shows that a folder is no copy, but not that it is no snapshot. Voters on snapshots, beside workers that were cut off or had not flushed, see just what they see here.
To go on would lose rows that a known worker has.

**Expected failure.** `tests/known-bugs/restart_waits_for_a_dead_worker.py`.
