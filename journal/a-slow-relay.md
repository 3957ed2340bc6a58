# A slow relay, and a replica that took itself for a home

## A slow relay

**Problem.** Beyond eight workers, some get the stream from another. A child left its parent only once that was 300 ms behind. A relay whose host takes half of its time seldom is,
yet each of its stalls stops up to eight other homes, for every read and lookup at a newer position. They then look like laggards, and lose their keys to cold replicas.

A slow worker with no children was handled well already: [it loses its keys](one-hop.md#a-slower-worker), and gets only probes.

| Option | |
|---|---|
| Leave the parent sooner | Its children would all turn to the leader, and in an overload so would everyone. A parent that is left is also reported as unreachable |
| Fetch the missing entries once, from any peer | Each time the child would ask its parent anew, while the old reply went on. That is more work for the slow relay |
| A home that is behind declines at once | The gateway's fill would need lookups from the same shards |
| **Follow another worker of the parent's level for ten seconds** | Chosen (`log/src/stream/detour.rs`) |

The evidence is a peer's request for a position that the child lacks, and that has not come after eight pings. So an idle cluster takes no detour, and an overloaded one waits longer first.
The patience doubles while the head stands still, since any source is slow with a large entry. A worker that is catching up keeps its source.

These are [local runs](stages-of-a-wait.md), one of each, with one program and the detour turned off or on. The relay of four workers was stopped half of the time, for 60 ms on average. The figures are of the other eleven.

| | Without | With |
|---|--:|--:|
| Forwards that wait for their home's stream | 10% | 5% |
| Mean; p99 of that wait, ms | 3.3; 66 | 1.2; 18 |
| p99 of a lookup's wait for its replica's stream, ms | 57 | 3 |
| Forwards declined, for each read | 0.005 | 0.000 |
| Detours | 0 | 5 |

The clients' own p99 did not change, since a twelfth of them were connected to the slow worker. Writes and proofs still go through the parent.

## A replica that is alone in its zone

A gateway prefers a replica in its own zone. Where each machine is a zone, as in all our runs on many machines, each replica therefore filled its shards' keys itself, from files or from a second copy in memory.
That is two of twelve misses on twelve machines, and two of 28 on 28. Such a worker now forwards as in a cluster with no zones.

**The gain was not measured again.** [With no zones](a-home-for-each-key.md#runs), the same rule took fills from 0.57 to 0.52 a read. The cost is a hop between zones for those keys, until they are hot.
