# A commit that was lost had already handed its lock over, and both holders committed

**Status:** fixed

**Found by** the simulator, in seed 470026. Two transactions read a counter under one advisory lock, and both committed the same next value. The leader's packets were slow.

**Cause.** A's commit released its lock when it was proposed, and B was told of its grant at once. The proposal never reached the log, so B read the old value.
The next table of locks gave A its lock back, and A committed. The lock was then free, so B got it back too.

**Fix.** The leader tells of a lasting lock's grant only once the proposals that it rests on have been committed in their places (`withheld` in `commit/src/locks/service.rs`).
To refuse B's claim would not do, since a second election forgets that A has committed.

Reading found a sibling. A commit under a *session's* lock set no floor for the next holder, which could miss it if the lease ended before the entry was committed. It now sets one.

**Test.** `crates/commit/tests/locks/5-handovers`.

**Cost.** A waiter hears of its lock after the last holder's commit, and no longer during it. It had to wait for that commit before it read in any case. This was not measured.
