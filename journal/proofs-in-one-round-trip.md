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
