# 7.7 An old log heard only the workers that it knew

**Status:** partly fixed. `tests/known-bugs/old_log_misses_later_workers.py` shows what remains

**How it showed.** A voter and its only worker came back on disks from before two more workers had joined. Those two were running and had 100 acknowledged rows, which were lost.

**Cause.** A recovering voter listens to the workers for 1.5 s, but stopped early once all members had spoken. It took the members from its old log and from the old worker.

**Fix.** It listens for the full time unless the cluster is new. No list can replace the wait, since any list may be as old as the disk that it is on.

A second case was found by reading. If the newer workers are started one by one, the first shows that the log is behind, but may not hold every shard. The log then went on from the old
workers, which did. Now the furthest head is given up only when as many workers have spoken as it has members, or by `weir force-recovery`.

**What remains.** Newer workers that are all down or cut off during those 1.5 s cannot be told from workers that never existed. When they return they set their stores aside, and delete nothing.

**Test.** `a_log_that_has_gone_back_hears_workers_that_it_does_not_know` in `crates/log/tests/simulation/rollback.rs`, and
`no_head_is_given_up_while_a_member_that_could_complete_it_is_away` in `crates/log/src/voter/rollback.rs`.

**Cost.** A restart of most voters, or of the only one, takes 1.5 s longer when all workers are running.
