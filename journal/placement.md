# Placing shards, and homes

**Partly superseded:** a drain [no longer lowers](bugs/1.9-drain-drops-replicas.md) the wanted number of replicas, and the log is [not cut past](bugs/1.10-flush-behind-the-log.md) a worker that is up and flushing.

## A table in the log, not a hash ring

Consistent or rendezvous hashing needs no table, but with about 15 replicas to a worker it balances only
as well as chance does, and it cannot say "still copying" or wait for a replacement to be durable. The log
already gives every node one agreed state, so the placement is a table in it, which a greedy planner edits:
different zones first, then equal load, then as few shards in common as possible. The alternatives were
argued, not built.

With 201 workers in three zones and 1,024 shards, each worker has 15 or 16 replicas. The first planner broke
ties by worker id, which looked harmless. A test of the spread showed one worker sharing its shards with
only 13 others: the same few were left over at the end of every round, and always met. Breaking ties by a
hash of shard and worker raised the least from 13 to 28, of a possible 30 to 32. That is how many take over
the load, and share the copying, when a worker dies.

A sixth worker joining five is sent exactly its share, 16 replicas, and draining one of four copies exactly
its 24. Each worker is sent at most four shards at a time, and when more than half the workers are lost
nothing moves at all.

## Homes by key, not by shard

The obvious home for a key is its shard's first replica. In the same cluster that gives each worker 4 to 6
shards, so some would have half as many keys again as others, and a dead worker's keys would land on about
five. Instead a key picks among its shard's live replicas by rendezvous hashing of its first column. Of
400,000 keys, each worker was home to between 1,843 and 2,190, sampling noise included, and only the keys of
a worker that fails move.

## A replica removed too soon

A property test over random histories found a way to lose everything. With two workers, one given up on and
the other then drained, the wanted number of replicas fell to one, and the draining worker counted as that
one; the lost worker was removed; and the wanted number fell to zero, which let the last replica go too. Now
a draining worker never counts as a replacement, and the wanted number is at least one. The pretend cluster
checks, at every removal, that enough other replicas are durable.

## How much log to keep

Safety needs an entry only until a majority of each shard's replicas hold it durably. Dropping it right then
would make every restart of the third replica a full copy. So entries are also kept for the slowest replica,
for as long as its worker would be waited for. A position must also have been safe for five seconds, in case
a report from a worker's earlier life arrives late. These times are guesses; none was tuned.
