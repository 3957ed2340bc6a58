# Noticing a worker that is cut off from the others

**Partly superseded:** such a worker is now [marked down](bugs/5.10-cut-off-worker-stops-migrations.md), unless half of the workers say the same. So is [the smaller side of a split](bugs/new-two-cut-off-workers-stop-migrations.md).

**Problem.** In an audit on separate machines, a worker lost every other worker and kept the voters. Its clients got nothing, while `weir status`
said healthy and `/ready` said 200. Both went by the stream and the reports, and a worker that loses its parent takes both straight to the voters.
The leader's full disk was missed for a like reason: it commits with its followers' disks, and nobody asked about its own.

**Options**, argued rather than measured.

| | |
|---|---|
| Every worker probes every other | Finds every broken link, for 40,000 calls a second at 200 workers and a million at 1,000. |
| Count the failures of real reads | Free, but a worker that fails `/ready` gets no more reads, so it could never be seen to recover. An idle one would never be seen to fail. |
| Report the loss of the parent in the tree | Free, but in a cluster of up to eight no worker has a parent. |
| Probe a random worker each second, as SWIM does | Finds any broken link in time, but leaves every worker connected to every other, and one bad link is seldom tried twice in a row. |
| **Probe the next worker in a ring, and a few others only if that fails** | One call a second and one connection for each worker. The ring crosses any split of the workers in two. |

The ring misses a single broken link between workers that are not neighbours. Reads survive that, since every shard has other replicas.

**It is reported, and not acted on.** Marking such a worker down would move its keys and its place in the tree. But if all workers lost each other, all
would be marked down, have nobody left to probe, and come up again, without end. So the load balancer is told by `/ready`, and the operator by `weir status`.

**Checked** by `crates/weir/tests/partitions.rs`, on real processes in network namespaces.
