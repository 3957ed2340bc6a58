# 7.7 An old log heard only the workers that it knew

**Status:** fixed as far as it can be. What remains is [a limit](../what-no-node-can-tell.md)

**How it showed.** A voter and its only worker came back on disks from before two more workers had joined. Those two were running and had 100 acknowledged rows, which were lost.

**Cause.** A recovering voter listens to the workers for 1.5 s, but stopped early once all members had spoken. It took the members from its old log and from the old worker.

**Fix.** It listens for the full time unless the cluster is new. No list can replace the wait, since any list may be as old as the disk that it is on.

A second case was found by reading. If the newer workers are started one by one, the first shows that the log is behind, but may not hold every shard. The log then went on from the old
workers, which did. Now the furthest head is given up [only by `weir force-recovery`](new-running-worker-is-given-up.md).

**Silent newer workers.** If they were all down or cut off during those 1.5 s, the log still went on without their rows. Now each folder has a mark that holds its own time of creation, which no copy of the files
matches, and the count of workers that have joined (`log/src/folder_mark/`). A voter whose folder is a copy, or was empty, goes on only if half of the members have kept theirs.
No voter goes on if a member's mark shows a join that the log lacks. [The options](../telling-a-copy.md).

**The loss was silent, and could be final.** When the newer workers came back, `weir status` spoke of them only for the few seconds until they had set their stores aside. And they did that without a flush,
so the last 15 s of their rows could be in no folder at all. Now a worker flushes first, and reports its `parted-at-*` folders for as long as it has any (`weir/src/set_aside.rs`). `weir status` and `weir_health` warn of each such worker,
across restarts, and [the manual](../../docs/failures.md#recovering-writes-that-the-log-has-lost) says how to go back to those stores. The warning needs format 3.

**What remains.** A snapshot of a volume has the mark too. So if the voters and all the workers that they knew return on snapshots, and the later workers are silent, the log goes on.
The same holds if only the workers that heard of the joins go back, and the rest were away when those happened. Folders that release 0.2 last ran in have no mark, so their copies count as snapshots.

**Why no program avoids it.** The argument assumes nothing of the protocol, the formats or the time that a step may take. Let S be all the nodes that a cluster has at time T, and take two runs.

1. S loses power at T, and starts again at a later time U.
2. The machines of S are snapshotted at T, and run on. Other workers join, if the program lets them. An insert of key 1 is acknowledged. At U, S starts on the snapshots, and any other node is silent.

From U on, a node of S can learn only from its disk, its command line, its clock, its peers in S, and the world outside S. The first four are the same in both runs. The last is silent in both, until a later worker is heard or a person acts.
So up to then S takes the same steps in both. If it ever answers a read in run 1, it says in run 2 that key 1 is absent. If it ever acknowledges an insert of key 1, two are acknowledged, and no repair keeps both.

A program must therefore do one of three things:

| It | Which breaks |
|---|---|
| serves in run 1 | nothing in run 1. Run 2 loses the insert, after *every* replica of the log has lost it. Weir does this |
| acknowledges no insert in run 2, however late U is | writing itself, since until U that is a run with no fault. To delay each write by D helps only if every outage longer than D is treated as below |
| never serves in run 1 until a person says so | the demands that a restart costs only time, and that the cluster heals by itself. Waiting for any finite time is the first row again |

The third row is the only fix, and it does not keep the row either. The person is shown the same in both runs, and the only way to serve again is to agree. One who knows of the restore can avoid the loss today, by starting the later workers first.
One who does not loses the row in the same way, and has paid with an outage at every power loss. Nor does the promise of durability ask for it: that covers the failure of a minority of a write's replicas, and run 2 rolls back all of them.

No evidence tells the runs apart:

| Evidence | Why not |
|---|---|
| A mark of a clean stop | Stop S at T in both runs. Both disks then have it |
| The list of voters, or a list of workers among the flags | It is in the snapshot of the machine. If it is kept elsewhere and edited at each join, that is the person again |
| Workers that announce themselves, or a search of the network | The later workers are silent, as are the machines that do not exist in run 1 |
| The length of the outage | It is U − T in both |
| A boot id, a device number, the time of a file | Each is new in both runs, or old in both |
| A counter on a machine that is never restored | That machine is in S, and run 2 restores it too. If it is a voter or a worker that has not gone back, Weir waits already |

To forbid joins, or to fix all addresses at `weir init`, is no fourth way. Run 2 then loses the same insert, and no disk has it any more. The later workers are not the cause of the loss: they are why it can be seen, and undone.

**Test.** `copies_from_before_workers_joined_wait_for_those` and `writes_that_snapshots_have_lost_are_warned_of_and_can_be_recovered` in `crates/weir/tests/disks.rs`, `a_log_that_has_gone_back_hears_workers_that_it_does_not_know` in `crates/log/tests/simulation/rollback.rs`, and
`no_head_is_given_up_while_a_member_that_could_complete_it_is_away` in `crates/log/src/voter/heads.rs`.

**Cost.** A restart of most voters, or of the only one, takes 1.5 s longer when all workers are running. A cluster whose folders have all been copied, as to new disks, starts only after `weir force-recovery`, and
15 s after the voters did. Each node syncs one small file when a worker joins.
