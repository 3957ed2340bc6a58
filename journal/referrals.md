# A bound on the workers that one node feeds

**The problem.** A worker whose parent gives it no proof tries each ancestor, and then the voters, and avoids those that failed for 3 s. After an election of two seconds, that is every worker.
At 50,000 writes a second the stream is 2.8 MB/s, so 1,000 workers would ask a leader that had only just been elected for 2.8 GB/s.

| Option | |
|---|---|
| Try other top workers before the voters | Argued. With no leader those fail too, so it only delays the crowd. |
| Have the voters refuse beyond a count | Argued. It shuts out a worker that can reach nothing else, or that needs entries which only the voters have. |
| **Refer the asker to a worker that is already fed** | Built, in `log/src/fan_out.rs`, for voters and workers alike. |

Once a node feeds 24 workers, it takes no more but its own children. It names only a worker that comes before the asker in the tree's order, as parents do, so referrals make no cycle.
It feeds an asker that three referrals have failed. The same simulated leader now feeds at most 32.

**What failed.** The first version referred and counted workers even while the node had no proofs itself. A leader without its majority thus sent each worker to three others that were just as starved, and then took in all 44.

## What we left alone

We had meant to have relays filter the stream, and to halve the leader's work for a write. [A run](on-separate-machines.md#run-3-the-full-run) of 50,000 writes a second on 50 workers showed that neither is the limit yet.
The leader's thread was 47% busy: 4.4 µs for a write's check and 3 for its history. At 5,600 writes a second the same code had taken 23 and 10, so a cost that is measured at a low rate says little.
A relay passes on the bytes that it got, and an entry's rows stay encoded until somebody wants one.
