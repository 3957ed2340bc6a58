# 16.2 After a crash of all nodes, voters on empty or copied folders went on without the last writes

**Status:** fixed

**Found by** an independent test of recovery. The cluster was healthy, with no force and no warning, and lacked acknowledged rows.

**Cause.** The voters went on from the furthest worker, although every worker had crashed and lost what it had not flushed.

**Fix.** They wait for their own folders, or for `weir force-recovery`, unless a worker has kept running or stopped cleanly. If only some have, `weir status` warns. [The design](../vouching-for-the-last-writes.md) has the cases and the tests.

**Cost.** A worker syncs one small file when it stops, and its folder when it starts. `weir status` makes one more call to each voter.
