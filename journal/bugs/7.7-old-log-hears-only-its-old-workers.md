# 7.7 An old log heard only the workers that it knew

**Status:** partly fixed. `tests/known-bugs/old_log_misses_later_workers.py` shows what remains

**How it showed.** A voter and its only worker came back on disks from before two more workers had joined. Those two were running and had 100 acknowledged rows, which were lost.

**Cause.** A recovering voter listens to the workers for 1.5 s, but stopped early once all members had spoken. It took the members from its old log and from the old worker.

**Fix.** It listens for the full time unless the cluster is new. No list can replace the wait, since any list may be as old as the disk that it is on.

A second case was found by reading. If the newer workers are started one by one, the first shows that the log is behind, but may not hold every shard. The log then went on from the old
workers, which did. Now the furthest head is given up [only by `weir force-recovery`](new-running-worker-is-given-up.md).

**Silent newer workers.** If they were all down or cut off during those 1.5 s, the log still went on without their rows. Now each folder has a mark that holds its own time of creation, which no copy of the files
matches, and the count of workers that have joined (`log/src/folder_mark.rs`). A voter whose folder is a copy, or was empty, goes on only if half of the members have kept theirs.
No voter goes on if a member's mark shows a join that the log lacks. [The options](../telling-a-copy.md).

**The loss was silent, and could be final.** When the newer workers came back, `weir status` spoke of them only for the few seconds until they had set their stores aside. And they did that without a flush,
so the last 15 s of their rows could be in no folder at all. Now a worker flushes first, and reports its `parted-at-*` folders for as long as it has any (`weir/src/set_aside.rs`). `weir status` and `weir_health` warn of each such worker,
across restarts, and [the manual](../../docs/failures.md#recovering-writes-that-the-log-has-lost) says how to go back to those stores. The warning needs format 3.

**What remains, and why it cannot be fixed.** Weir promises two things: a cluster comes back from a power loss by itself, and workers may join at any address. No program does both and avoids this loss, at any cost in speed or format, or with any finite wait.
Take two runs of a voter V and a worker W.

1. Both lose power at time T, and start again at U. By the first promise they acknowledge a write at some time X, with no input from anyone else. Let that be an insert of key 1.
2. Their machines are snapshotted at T. By the second promise two workers join, and another insert of key 1 is acknowledged. Those two are cut off until after X. At U, V and W start on the snapshots.

From U to X, V and W read the same bytes and clocks in both runs, and get the same messages. So they take the same steps, and acknowledge key 1 twice in run 2. No later repair can keep both rows.

Each way out drops one of the premises:

| | What it gives up |
|---|---|
| Wait for an operator after every restart of all nodes | No cluster survives a power loss unattended. Nor can Weir tell the operator whether it is safe to go on. One who knows of the restore can avoid the loss today, by starting the later workers first |
| Fix all addresses at `weir init`, and wait for every one | No worker can be added |
| Keep a counter on a machine that is never restored | That machine is a voter or a worker which has not gone back, and with one of those Weir waits already |

The same holds if only the workers that heard of the joins go back, and the rest were away when those happened. They see what they would if nobody had joined.
Folders that release 0.2 last ran in have no mark, so their copies count as snapshots.

**Test.** `copies_from_before_workers_joined_wait_for_those` and `writes_that_snapshots_have_lost_are_warned_of_and_can_be_recovered` in `crates/weir/tests/disks.rs`, `a_log_that_has_gone_back_hears_workers_that_it_does_not_know` in `crates/log/tests/simulation/rollback.rs`, and
`no_head_is_given_up_while_a_member_that_could_complete_it_is_away` in `crates/log/src/voter/heads.rs`.

**Cost.** A restart of most voters, or of the only one, takes 1.5 s longer when all workers are running. A cluster whose folders have all been copied, as to new disks, starts only after `weir force-recovery`, and
15 s after the voters did. Each node syncs one small file when a worker joins.
