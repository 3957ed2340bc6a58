# 7.7 An old log heard only the workers that it knew

**Status:** partly fixed. `tests/known-bugs/old_log_misses_later_workers.py` shows what remains

**How it showed.** A voter and its only worker came back on disks from before two more workers had joined. Those two were running and had 100 acknowledged rows, which were lost.

**Cause.** A recovering voter listens to the workers for 1.5 s, but stopped early once all members had spoken. It took the members from its old log and from the old worker.

**Fix.** It listens for the full time unless the cluster is new. No list can replace the wait, since any list may be as old as the disk that it is on.

A second case was found by reading. If the newer workers are started one by one, the first shows that the log is behind, but may not hold every shard. The log then went on from the old
workers, which did. Now the furthest head is given up only when as many workers have spoken as it has members, or by `weir force-recovery`.

**Silent newer workers.** If they were all down or cut off during those 1.5 s, the log still went on without their rows. Now each folder has a mark that holds its own time of creation, which no copy of the files
matches, and the count of workers that have joined (`log/src/folder_mark.rs`). A voter whose folder is a copy, or was empty, goes on only if half of the members have kept theirs.
No voter goes on if a member's mark shows a join that the log lacks. [The options](../telling-a-copy.md).

**What remains, and why no fix exists.** Take two runs of a voter V and a worker W.

1. Both lose power at time T, and start again.
2. Their volumes are snapshotted at T. Two workers join, take writes, and are paused. V and W start again on the snapshots.

A snapshot restores every byte that a process can read, the file system's own records included, and a paused worker sends nothing. So V and W take the same steps in both runs, whatever their program,
their formats and their timeouts. If they ever go on by themselves in run 1, they lose the rows in run 2. If they never do, no cluster survives a power loss until a person says that it was one,
and that person is then the witness from outside the volumes. Nor can V ask the newer workers: nothing on the snapshots has their addresses.

The same holds if only the workers that heard of the joins go back, and the rest were away when those happened. They see what they would if nobody had joined, and the log must then go on from them.
In both cases the newer workers set their stores aside when they return, and delete nothing. Folders that release 0.2 last ran in have no mark, so their copies count as snapshots.

**Test.** `copies_from_before_workers_joined_wait_for_those` in `crates/weir/tests/disks.rs`, `a_log_that_has_gone_back_hears_workers_that_it_does_not_know` in `crates/log/tests/simulation/rollback.rs`, and
`no_head_is_given_up_while_a_member_that_could_complete_it_is_away` in `crates/log/src/voter/rollback.rs`.

**Cost.** A restart of most voters, or of the only one, takes 1.5 s longer when all workers are running. A cluster whose folders have all been copied, as to new disks, starts only after `weir force-recovery`, and
15 s after the voters did. Each node syncs one small file when a worker joins.
