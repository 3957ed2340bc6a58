# A proof of freshness takes one round trip

**Problem.** A read of tables is [strict by default](a-pool-reads-its-writes.md), and reached 16 to 18% of a view's rate, against a goal of 50%. It waited for its worker's request before its own,
then for the leader's round before its own, and then for that round, which went through openraft's tasks to both followers. Every `BEGIN` waits for the same.

## Options

| | Why not |
|---|---|
| A lease at the leader | `strict` would rest on clocks, and a new leader would have to wait the lease out before it commits |
| Leases at the workers, so that a read asks nobody | Every write would wait for the slowest worker |
| A majority's last positions, without the leader | Those may not be committed, so beside writes a read would wait for an fsync |
| The leader asks one follower, outside openraft | Cheaper, but still two round trips |
| **The worker asks the leader and a follower at once** | Chosen. `log/src/stream/quorum.rs` has the argument |

Only the last was built. Just the workers at the top of the tree do it, so the voters' load does not grow with the cluster.

The leader's applied position is not enough for an answer. A follower that has been told of a commit may apply it first, and show it to a worker. So the leader also remembers the last commit that it has told of.

## Measured

`lanternpost queries --cores 3 --trial-seconds 1.5`, with 64 clients, on a machine whose other cores were overloaded. The view gave 88,000 to 196,000 reads a second.

| | Strict reads a second | µs each | Of the view's rate |
|---|--:|--:|--:|
| Before | 19,800 to 26,700 | 74 to 106 | 14 to 27% |
| One round trip | 44,200 to 49,100 | 46 to 52 | 34 to 53% |
| And the request lets ready tasks go first, once | 51,000 to 56,200 | 44 to 50 | 37 to 44% |
| Up to four times, while more of them ask; and no timer for a bound that is not raised | 42,800 to 84,000 | 31 to 55 | 33 to 58%, with a median of 39% |

The last build also has other changes to the path of a hit. **The goal is still missed** in most rounds. A strict read costs about twice a hit: it is woken twice, and has its share of four messages.

With `pgbench` on four workers, the first change alone took one client from 0.49 ms a read to 0.23 and 0.41, and 32 clients from 13,400 and 15,900 reads a second to 29,000 and 31,400.

## The worker stood idle for each round trip

A profile, the kernel's counts of waits, and a trace of each node's system calls showed three things. There were three workers of one thread on four cores.

- **The request left when the worker had run out of work.** To let ready tasks go first gathered about ten reads for a proof, but left the worker 70% busy. Now the next request leaves before the last proof's reads are woken, if four wait for it.
- **The voters waited for a core as long as they ran,** at times for a millisecond. They now ask Linux for slices of 100 µs, with which a thread that wakes can preempt a busy one.
- **A few writes cost much.** With `pgbench` and no writes, strict reads had 53% of the rate of hits. With 160 writes a second their rate was a third lower. Our guess was that they waited for the stream to bring each proof's position. The trace showed the leader running late instead.

`lanternpost queries --cores 4 --trial-seconds 0.5`, without link-time optimization, on a machine with three times more work than cores. Each figure is the mean of six rounds, which ranged from 16 to 58%.

| | Strict reads a second | µs each | Of the view's rate |
|---|--:|--:|--:|
| Before | 27,000; 34,300 | 96; 78 | 25%; 32% |
| The same, by a switch in the next build | 36,500 | 74 | 31% |
| The request goes first if 1 read waits; 4; 8 | 40,800; 41,800; 36,800 | 71; 70; 75 | 37%; 37%; 33% |
| If 4 do, with short slices, in turn with the first row | 46,900; 47,300 | 65; 56 | 40%; 42% |

Short slices by themselves took the guided build from 35% to 49%, and this one from 35% to 36%, in one run each. They cut the voters' wait for a core by a tenth to a half.

**The roofline** with few clients is the round trip. A worker with 21 clients has about ten reads for a proof, whose four messages cost all nodes over 100 µs here, where a hit costs 18. So even with no idle time the ratio is about 60%.

Two ideas are left. A request that goes on from the leader to a follower would take three messages, but longer. And a read is parsed twice, before and after its proof, which is about 2 µs.
