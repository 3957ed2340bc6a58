# The cost of a cold miss

In [the full run](on-separate-machines.md) a read took 1 ms of a worker's time, where one machine with warm caches needs 50 µs. We looked for a large cause, and **found none.**

## Where the time goes

Sixteen workers on seven cores, with 160,000 accounts and cold caches, took 2.2 ms for a read: upqueries 26%, messages 15%, the runtime 11%, sessions and their sockets 12%, and fills 6%.
No function of ours had 1%. A thread wakes for one packet, runs code that is in no cache of the processor, and sleeps again. So the cost falls by itself as the rate rises, and such a run cannot measure small gains.

We then counted the lookups of 30,000 fills, by view and index:

| | |
|---|--:|
| Lookups | 206,000 |
| Of shards on other workers | 136,000 |
| Of keys that the same worker had asked for before | 10,500 |
| Requests | 52,700 |

So nearly all are of a key that is new to the worker: the author of each comment, the stories of each followee, the count of each ranked story. The plans make about one lookup for each row that they show or rank.

| Guess | Why it was dropped |
|---|---|
| Cache the rows behind upqueries | At most 8% of the fills' remote lookups repeat |
| Hold small tables everywhere | None of the fills' most used indexes is of a small table |
| Hand-offs between threads | Waking another thread was 0.6% of the time |
| One request for several fills' lookups | On paper a packet has 1.3 such requests at 40 workers |
| Relays in a grid | On paper a tenth of a machine at 150,000 reads a second, for twice the hops |

## What was changed

**Replicas are chosen together.** A key already joined a request that another replica of its shard was being sent. The first key of a request now goes to the replica that could take most of the others.
On twelve machines, requests for a read went from 2.3 to 2.0, at about equal lookups.

**A home that is well is not hedged.** Forwards were hedged after four times the usual time, and those are the costly reads, which the gateway then computed from cold. A home that is seldom asked also passed for silent, and lost its keys for a while.
The gateway now asks whether the home has reached its position. If that is promptly answered, the home gets 16 times as long. Hedges went from 1.6% of forwards to 0.2%, for a question about 5 to 10% of them.

**A home with a long queue answers at its own position.** Cells keep their versions for 16 positions, which is 160 ms. A read that had waited longer for its turn was still filled at the gateway's position, so it fetched the busiest keys again.
The gateway now waits to reach the later position. Reads behind that one in a pipeline may have to be made again, as after a late fill of its own.

All three were measured together, in single runs: at 24,000 reads a second the median went from 3.1 s to 132 ms, and a read from 1,380 µs to 1,200. The counts above are each one change's own. **The third has no measured gain by itself.**

## Not done

- From 4 workers to 16, with cores and data in proportion, `bc8aa5f5` gained 1.22 times where the goal is 3.4. A read took 31 µs and then 85. Four workers have three quarters of the shards at hand and forward almost nothing, so they are hardly a cluster.
- Lookups and homes do not move from a busy machine to an idle one until it is twice as slow as the median.
