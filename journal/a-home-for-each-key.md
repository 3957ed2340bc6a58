# A home for each key

**Partly superseded:** most shards now have [one home](segments.md#homes) for all their keys.

Each worker cached for itself. From 4 workers to 48, hits fell from 18% to 6%, and remote requests rose ninefold. Routing in the client mended that, but no ordinary pool can route.
[The case against forwarding](a-cluster-of-hundreds.md) had assumed 199 peers, and one process for each machine has 24.

## What to forward

"Forward every key that is not hot" was rejected on paper. A working set that fits in one worker would pay a hop for ever, where it had hits of 2 µs. Choosing by the measured costs of both ways was rejected too:
whichever way is little used has cold caches, and so goes on looking dear. Ski rental has neither fault. A key is forwarded until that has cost as much as its cells would, and the tally forgets it about when the caches would.

The price first went by the share of shards that are remote. At four workers that forwarded 5% of reads, and saved no lookups. It now goes by the square of that share.

The home is sent a program's fingerprint, and the bound query only if it asks. SQL text would have needed the session's role, search path and zone.

## At which position

The obvious design lets the home answer at its own latest position. But a session never goes back, so one late answer outdates the forwarded answers behind it in a pipeline. They are asked for again, and
one of those is later still. Once a round trip is as long as the time between entries, the work grows with the square of the depth. This was foreseen, and not built.

So the gateway names the position, a read that waits keeps the position at which it began, and cells keep their last 16 positions while many reads are forwarded. This also spares the gateway any wait for its own stream, and any doubt about the catalog.
A home whose queue outlasts those positions [now answers later](the-cost-of-a-cold-miss.md).

## Teams

The wrong guess was that pooling cells would be enough. At 16 workers it gave 68% more reads with no writes, and 4% more with them. A profile showed 22% of the time in following, and most remote requests in
*rented* upqueries, of operators that had been evicted for costing more than they saved. A join's operator costs a worker something for each write, however few keys it holds, and homes by key leave some on every worker.
So all reads of such an operator go to a few workers, if they are a small share of all reads.

## Runs

One machine, which other work kept more than busy. Equal runs differ by up to a third in rate, so trust the counts. Each is 8 s, in closed loop, on seven cores, after 15 to 40 s from cold.
A faster run has warmed further, which flatters its counts. The variants were made by small edits. Figures are for one read.

| Workers | | Fills | Forwarded | Remote requests | Sends | Reads/s |
|--:|---|--:|--:|--:|--:|--:|
| 25 | no forwarding | 0.90 | 0 | 4.13 | 7.05 | 6,854 |
| | homes by key | 0.78 | 0.26 | 3.66 | 6.97 | 6,840 |
| | **and teams** | 0.68 | 0.35 | 2.80 | 5.18 | 9,684 |
| | the same, with no trail of positions | 0.73 | 0.36 | 3.18 | 6.26 | 6,123 |
| | no forwarding, routed by the client | 0.54 | 0 | 2.05 | 3.45 | 12,307 |
| 4 | no forwarding | 0.48; 0.49 | 0 | 0.16; 0.17 | 0.15; 0.16 | 70,073; 61,832 |
| | **homes and teams** | 0.48; 0.46 | 0.02 | 0.15; 0.14 | 0.17; 0.15 | 62,601; 84,099 |

At 20,000 reads a second on the four workers, read p99 was 8.8 and 10.4 ms without forwarding, and 8.4 and 11.7 with it.

These are of the first version (`7df10913`), which had no teams, and in which any replica of a key computed it. Their counts are for each look into the cache, of which a read made a little more than one.

| 16 workers | Forwarded | Remote requests | Reads/s | The same with no writes |
|---|--:|--:|--:|---|
| no forwarding | 0 | 2.12 | 13,328 | 0; 1.50; 22,955 |
| homes by key | 0.42 | 1.58 | 13,904 | 0.37; 0.81; 38,491 |
| at four times the price | 0.65 | 1.47 | 12,983 | 0.62; 0.67; 27,331 |
| routed by the client | 0 | 0.94 | 21,899 | |

Having the other two replicas forward to the first, at four times the price, lowered fills from 0.57 to 0.52 and remote requests from 1.65 to 1.52. It was kept.

## A higher price

At 50 workers only 37% of reads hit. A statement of one cell had a price of nothing, since one lookup is no dearer than one forward. That left out two things: the home may have the answer, and a cell must be followed once it is held.
Nor was any statement forwarded until 32 of its keys had been bought, at each gateway.

These are counts for one read, on 16 workers at 8,000 reads a second, 50 s from cold. The rate is fixed, so all are equally warm. Each is one run of `390457ad` with the constants changed.

| | Hits | Fills | Forwarded | Lookup requests | Patches | Operators' cost | Caches, MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| As it was | 0.40 | 0.61 | 0.52 | 1.02 | 0.91 | 33.8 | 601 |
| Every key is forwarded at least once | 0.47 | 0.54 | 0.72 | 0.87 | 0.84 | 32.3 | 495 |
| The same, with teams for views that are 2.4 to 4 times as busy | 0.48 | 0.53 | 0.74 | 0.87 | 0.78 | 31.4 | 509 |
| **At least four times, and three times the price of a cell** | 0.55 | 0.46 | 0.85 | 0.75 | 0.75 | 30.3 | 477 |

The last has a quarter fewer fills for 4% more requests. The formula that was kept is close to it at 16 workers, and to the old one at four. Larger teams gained too little to risk uneven load.

Lookups had gone to the three replicas in turn, so each kept every warm key in memory. They now go to the key's home. That makes more requests, so it is strict only once the store is short of memory.
One hedge had also sent a worker's keys elsewhere for a second, and the full run had 19 hedges a second among 49 peers. Now only silence does. **Neither was measured by itself:** the local sites fit in memory.

## Not done

- **Copies of hot answers in place of cells.** A copy is true at one position, and entries are 10 ms apart, so it pays only for a key with over 100 reads a second at one gateway. Serving at an older position, in coarser steps, would lengthen its life.
  But every cold cell would then have to be brought through all the entries since, and bridging was already half of following. This was argued, and not built.
- **Routing in the client still wins** on one machine, where no link is busy enough to batch. It has no hop, and does not copy warm keys whose answers change between one gateway's reads of them.
- Four times the workers and cores, for 3.4 times the rate, was not measured, and nor were 200 workers: the cores were not to be had.
- Small tables are not whole on each worker. Their rows become cells once read, and a later count by index found most lookups to be of votes, accounts, stories and comments.
- A restarted worker is eased in as a home, but fetches nothing ahead of its reads. What the easing gains was not measured.
