# 5.18 With one voter of three away, restarting another stops the cluster

**Status:** fixed for a process that restarts, by [receipts](../receipts.md). The argument below overlooked that memory is not restored with a disk. It still holds for a reboot, which takes five voters to ride out.

**How it showed.** Voter A is down, and B restarts on its intact folder. B and C are a majority with every write, but B waited for A or for `weir force-recovery`.

**Cause.** B cannot tell that its folder is intact, since the same command line must also start it on an old copy.

**Fix.** On SIGTERM, B stops Raft, gets a token from one other voter, writes it last in its log, and tells that *witness* so. A start that finds the token, and is the first to ask the witness about it, within 15 s, goes on as after a pause.
`crates/log/src/voter/farewell.rs` argues why no copy of a folder can pass for the latest. A mark of a clean stop alone would not do, since it would be in a copy too. Nor would two witnesses, since each could confirm it to another life.

**What remains, and why.** If B crashes, or its witness restarts or is the one away, B still waits. Take two runs.

1. A leads, and C is cut off. B is killed, and then A, and a worker restarts. C's links heal, and B starts again.
2. The same, but B's folder is only copied at that moment. A commits one more write with B, acknowledges it, and dies before any worker has the entry. So does the worker that passed the acknowledgement on, which restarts. B starts again on the copy.

In both, B has the same bytes, and C and the workers can have seen the same. Going on is right in the first, and in the second loses an acknowledged write
to faults that the contract allows. So B must wait in both. It is no better if A was already down, and C led, when B crashed. C cannot tell that from a run in which B was only cut off from it, A came back, and the two went on as in the second run.

Whatever B does must rest on its folder, on C, or on the workers. The folder is the same by construction. C and the workers can differ only if one of them hears of each commit of A and B *before* it is acknowledged, and cannot forget it.
That is a third durable copy on the path of every write, and so a larger cluster of voters: five already allow one away and one restarting. Promising C not to go on without it would end the tolerance of one failure.
Marks of the file system, such as inode numbers and times, come back with a snapshot of the volume. So [a folder's mark](../telling-a-copy.md) can show that B must wait, and never that it may go on.
A counter kept off the volume comes back with a snapshot of the machine. And a third witness that every commit waits for is a node whose loss stops the log, unless A and B may drop it, which gives the second run again.

Those runs restart a worker, and the script does not. So could B go on if *every* worker has kept running, and vouches that it knows of nothing beyond C's log? Take a third run.

3. A and B are cut off from C and from all workers, and the operator has them replace C by a new voter. Then B crashes, and starts on a copy from before, within reach of C and the workers only.

B, C and the workers see what they see in the script. If B and C go on, there are two running majorities, and a voter that was replaced counts again. A new worker that joins A and B and draws from a sequence does like harm.
To rule those out, no voter could be replaced, and no worker serve, without the older workers' word, and each worker would have to keep on disk a promise to disregard A. That makes the workers voters, and stops the repair of a log whenever they are down.

**A longer farewell** was considered, to outlast a reboot, and is not worth its price. A [forced voter](new-farewell-outlives-a-forced-life.md) must wait out any token that the silent voter may hold, and neither it nor the other can know whether there is one.
So each second of a token is a second more of every forced recovery, when the cluster is already down. A planned stop that takes longer has a safe way already: `weir force-recovery` on a folder that is known to be the latest loses nothing.

**Test.** `crates/log/tests/simulation/farewells.rs`. `a_rolled_back_voter_cannot_help_a_stale_one_to_lead`, in `main.rs` there, shows the run in which waiting is right. The crash is `with_one_voter_of_three_away_the_others_can_crash_in_turn`, in `crates/weir/tests/voters.rs`.

**Cost.** The log has a new record, and is `weirlogA`; recovery has new messages. A voter's stop takes two more round trips and a sync. A voter of three that is forced past another goes ahead only 16 s after its start.
