# A log on an old disk went on past workers that it knew of

**Status:** fixed

**Found by** an independent review of recovery. The only voter and one worker came back on old disks while two workers were paused. The log went on, without an acknowledged row that those two had.

**Cause.** A recovering voter was content with one replica of each shard. It also took the members from the start of its log, and not from the end.

**Fix.** It waits for every member at the position that it would go on from, or for `weir force-recovery`, and names the silent ones. A member that is down or drained, and has no shard left is not awaited.
A majority of the workers would not do: those may have lost what they had not flushed, or have been cut off before the last writes.

**Cost.** After a restart of most voters, or of the only one, a worker that stays away stops the cluster until it is started, even empty, or recovery is forced. The voter reads its whole log once more to find the members.

**Test.** `a_log_that_may_have_gone_back_waits_for_every_worker_that_it_knows` in `crates/log/tests/simulation/rollback.rs`. Tests that restarted the voters with a worker away now force recovery. The simulator starts an empty worker in place of a destroyed one that the voters wait for.
At first it forced recovery there. An independent check found that weaker, since forcing passes other checks too.
