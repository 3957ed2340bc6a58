# 1.9 `weir drain` dropped replicas that it had nowhere to put

**Status:** fixed

**How it showed.** Two drains of three workers succeeded, and the cluster was healthy with one copy of every row. A staged `COPY` could then
be acknowledged by one of the three replicas that still served.

**Cause.** The number of replicas wanted was the number of workers that were not draining.

**Fix.** The placement records the replication that its shards have reached. A drain that would lower it is refused, and one whose
replacement has gone waits. Only `--fewer-replicas` lowers it. A load needs a majority of the replicas that there still are.

**Test.** `crates/cluster/tests/controller/copies.rs`: `a_drain_with_nowhere_to_go_is_refused`,
`a_drain_waits_if_the_worker_that_was_to_take_over_is_gone`, `a_majority_is_of_the_replicas_that_there_still_are`.

**Cost.** The placement and the commands are encoded differently, so the protocol and the formats of the log and the store have new
versions.
