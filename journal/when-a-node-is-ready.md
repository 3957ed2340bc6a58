# When a node is ready

**The problem.** An orchestrator restarts the next node as soon as the last passes `/ready`. That said only that the node's own reads were fresh, so operators had to wait for `weir status` too.

`weir/tests/restarts.rs` goes by `/ready` alone, through 20 orderly restarts and 11 kills, while a client of every other worker writes, locks, reads a view and scans. It retries nothing.
It passed its first run, and we took the old rule for strict enough. In its second, a read of a view got `57P03`: replicas of a shard were down, and the others no longer had its position.
By reading, a worker was ready before the log had marked it up again, so two could be passed over at once. And a store that has restarted has no position from before its last flush.

| Option | |
|---|---|
| Ready only while the cluster is healthy | One dead worker would take all others out of the balancer. Argued |
| Ready only while it is marked up | It would also change what a running worker's clients get when that lags. Argued |
| A fixed wait after a start | Too long for most, and too short for a store that is catching up. Argued |
| **Once after a start, wait until others can rely on it** | Chosen (`Gateway::await_return`) |

It waits until it is marked up, its store has applied that position, and every worker that is up has received it. It gives that up after 10 s, since a worker with a broken store can still serve clients from other replicas.
A fill whose position is gone from all replicas now also begins again, at a later one.

The test then passed six runs of six. The failure had come in one run of two, and nothing forces it, so that is modest evidence. The two changes were not tried apart. Voters needed no change.

`/ready` still says nothing of other nodes. If one is down already, only `weir status --nodes` shows that.
