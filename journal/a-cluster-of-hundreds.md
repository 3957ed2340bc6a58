# A cluster of hundreds

**Partly superseded** by [links that batch](links-that-batch.md) and [one hop](one-hop.md).

The most that had run was 12 workers. Every node now counts its messages by kind, and the first runs at 200, real and
simulated, showed what grows. [the-first-design-at-scale](the-first-design-at-scale.md) has the figures; this has the decisions.

## The tree follows the zones

The fan-out tree was a heap in order of arrival, so nearly every edge crossed between zones. Where eight workers share a
machine, that brings the stream into each machine about eight times.

Keeping the heap and sorting the workers into it by zone was rejected on paper: a zone of eight would straddle two families, and
about half its edges would still cross. Now each zone has a heap of its own, and the zones' heads form one more. The
stream enters each zone about once, at the price of up to 16 children for a head. Levels are dealt out evenly, where a heap gives
the first relay eight children and the next none. Up to eight workers still hang from the voters directly.

Reports used to wait a whole round of proofs, 100 ms, at each level, because a relay asked for its next proof just before its
children did. Four levels would have brought them close to the 500 ms after which the leader disregards them. A relay now waits
12 ms for each level below it. This was read from the code, not seen to fail.

## Routing, not lingering

Without routing, half of all reads were forwarded at 48 workers. The plan was to let calls linger, so that they share packets.
Arithmetic ruled that out before it was built: at the target, a worker forwards about 4,000 reads a second to 199 peers, or 20 to each,
so a wait of 2 ms would find company for one call in 25. Relaying through a neighbour on the same machine would batch better, but
doubles the messages that a one-core worker handles. So [the client routes](../docs/routing.md). The hash was already one that
every language has, and stayed as it was.

The first router sent any key that it had seen among the last 512 to a random worker, to spare the homes. That still forwarded
57% of reads on 12 workers, against 63% with no routing: a key that is popular overall is seldom hot for one view on one gateway, so it
went to its home anyway. Now a popular key goes to any replica of its shard, which forwards nothing, and only the hottest go
anywhere. On 48 workers that left 1% of reads forwarded.

The second mistake was to send a read elsewhere when its home's connection was full. That only forwards it to the same
busy worker at greater cost, and an overloaded run forwarded half of its reads again. A home is now passed over only when it is silent.

## What grew with the square

A backfill has every worker pull from every shard. For a large table that is the shuffle that the rows need. For an empty one it was
205,000 calls at 200 workers, half of all messages in a simulated run, and it left every worker connected to every other. At
1,000 it would be four million. A table of up to 1 MiB is now gathered by the top workers and handed down the tree.

The planner compared every worker for every shard by the shards that they had in common, on the leader's own task. It now compares 32
finalists, and stops a draft after a bounded amount of work. The test of the spread at 201 workers passes unchanged.

## What each entry costs

The leader spaced entries by 50 µs for each worker, which at 48 workers is 400 entries a second. Each wakes every node: at 500 reads a
second each, workers used 0.13 of a core and sent 1,200 packets a second, most of them for the stream and the whole views' progress. The spacing is now 300 µs for each
worker beyond ten, and reaches its limit of 10 ms at 44. A write waits half of that on average.

## A pipeline moves at the pace of its slowest read

On real machines, 24 workers with 300 views took seconds over 20,000 reads a second while half idle. Adding 2 to 20 ms to each remote lookup
reproduced that on one machine, with workers 18% busy. Each worker had one pipelined connection, and timing its waits showed that it was nearly always
waiting: about two thirds for fills, and a third for whole views to reach the session's floor. The server took in 4 KiB of requests, started those, and
took in no more until the slowest was answered; it also stopped looking ahead at any statement that was being prepared.

It now keeps taking in reads while one waits, and lanes wait longer for the whole views before they pass them. **Neither is shown to help.**
The machine was shared and overloaded, and two comparisons of the old intake with the new were inconclusive: the old drained its backlog sooner
in the first, and the new filled 168 keys a second for each worker against 103 in the second. The changes stand on the argument alone. A window of 256 reads
still bounds a connection to 256 for each slowest fill.
