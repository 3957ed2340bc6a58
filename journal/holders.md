# A write waits for one worker

**Problem.** A snapshot of a voter's volume cannot be told from the volume. After a loss of all power, voters on snapshots [lost the last writes](bugs/20.4-snapshots-lost-the-last-writes.md), since no other disk had them yet.
Three workers already kept [copies of the log](copies-of-the-log.md), and a recovery already read those. What was missing is that anything waited for them.

**Decision.** The leader sends each committed entry to those three, the *holders*. A write is *held* once the first has synced it. Until then it is neither acknowledged nor put in the stream (`log/src/voter/holders/`).
The rule begins at an entry of its own, `RequireCopies`, which the leader makes once the format is 5 and a holder has answered. Earlier positions are vouched for [as before](proof-or-force.md).

The options below were argued, and not measured.

## Where to wait

A write that a read has shown must not be lost either. Nor must a block of a sequence, a backup, or what an upstream has been told.

| Option | |
|---|---|
| Only verdicts wait | A read could show a write that is then lost |
| Each worker gets entries at once, and shows them later | How far they are held would have to follow each entry down the tree, and every reader of the stream would have to mind it |
| The holders are the roots of the tree | One slow disk would hold up all the workers below it |
| Holders sync beside the voters, before the commit | It saves one fsync's time. But a copy would have entries that are not committed, and recovery rests on its having none |
| **The stream waits, at the voters** | One gate covers all that shows a write. The holders get each entry twice |

Verdicts wait in a queue of their own, so they take no place among the entries in flight. Locks are handed over when a commit is proposed, as before. Refusals wait too, since they can rest on an unheld write. The acceptance of a command about nodes does not.
Followers learn how far the log is held from the next proposal, so a worker that can reach only a follower gets the last write up to 100 ms later.

**Proofs of freshness stop at the gate.** Otherwise each strict read would wait for a holder's fsync, and all reads would fail a second after the holders hung.
We first had them stop there always. But a worker that is marked down must find that out from any fresh proof, and other leases too run from the commit. So a proof leaves out only rows, and never a command.

## Who holds

The placement names the holders, by the rule that already chose who keeps a copy. The plan was that a proof needs just their copies. That is sound only if no other worker can take over without one of them, and then three failures would stop all writes in a cluster of any size.
Nor could an entry name their successors to the workers, since it would wait at the gate. So the leader pushes, and after a second in which no holder has kept up it also feeds three *stand-ins*, with no entry. A worker that is marked down will do, since one that is stopping has its last clients to serve.

The price is that the new basis of proof, `Copies`, needs *every* member's folder and copy. If one is lost, the older bases still apply. So none of those could be removed:

| Basis | Still needed for |
|---|---|
| `Folders` | A loss of power that also costs a worker its disk. To wait for force there would make a minority's failure need an operator |
| `Workers`, `Receipts` | Positions before the rule, and a worker on an old disk beside others that have kept running |

**What is left** is that most voters return on snapshots, *and* each worker that had synced a write loses its disk or is restored too. To the nodes that looks like a loss of power with one dead disk. All three holders get each entry at once, so it takes all three, unless two were slow or away.
To wait for two of the three would cover any one, at the latency of the second fastest.

## Room

A copy used to stop at an eighth of the free space, which is how seconds were lost. A holder now drops its copy and begins again with the latest entries. If it kept the whole log since the voters' cut, a small disk would turn writes away.

With no room at all, a write that is already committed would shut the gate for good, and the `DROP` that frees room could not pass. To lift the rule then would make the proof unsound.
So every worker has a *note*: two slots that are allocated beforehand, and overwritten with a stamp. It is raised before a copy is dropped, and in place of a copy when no holder can make one. A recovery that ends before some note knows of the loss, and waits.
Writes that add rows are refused after 3 s of that. A folder with no note is new or damaged, and vouches for nothing.

A copy that starts beyond its own store no longer makes that worker diverge after a forced recovery. It is set aside alone. Otherwise three workers with shortened copies would each wait for the others to serve their shards.

## What it costs

Three voters, four workers and `pgbench` shared three cores and one disk, in a test build, on a machine with three times as many busy threads as cores. So the times are long and noisy, and only the differences say anything.
One binary took turns with the rule and without, three times each, for 5 s of single-row inserts. It was kept off by a third voter of release 0.4. That voter was killed first on both sides. These are medians, with the range of p50.

| Clients | Rule | Writes/s | p50, ms | p99, ms | Voters' µs a write | Workers' µs a write |
|---|---|--:|--:|--:|--:|--:|
| 1 | off | 215 | 4.2 (2.6 to 4.4) | 10.0 | 2,134 | 2,377 |
| | on | 153 | 6.0 (5.4 to 6.6) | 12.9 | 2,595 | 3,578 |
| 32, at a fixed rate | off | 1,515 | 12.5 (7.2 to 13.7) | 26.1 | 339 | 418 |
| | on | 1,487 | 13.1 (13.1 to 17.0) | 30.3 | 348 | 530 |
| 64 | off | 4,069 | 15.3 (13.0 to 16.5) | 24.8 | 91 | 182 |
| | on | 3,899 | 15.7 (13.8 to 17.3) | 26.5 | 95 | 202 |

The cost is for each entry, about 0.4 ms of processor time at each holder here, and so shrinks as entries fill. A lone client waits about 45% longer.
Two earlier pairs, when the machine was slower still, were worse: 64 clients made 2,743 and 2,644 writes a second against 3,960 and 3,182, and p99 at the fixed rate was 58 and 98 ms against 39 and 45.
The cost at 50,000 writes a second has not been measured.

In the simulator (`simulate 0..3 --scene failing-holders`), for a connection and one write:

| | ms |
|---|--:|
| All holders sound | 30 |
| Two of three hang | 30 to 40 |
| All three hang, and a stand-in takes over | 1,040 |
| The leader is cut off from every worker, and goes by way of a follower | 1,200 |

A worker that dies is marked down after 1,500 ms.
