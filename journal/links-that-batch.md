# Links that batch

A virtual machine of eight cores makes 40,000 to 80,000 sends a second, and is to serve 80,000 reads. At 25 workers a read caused about seven sends. The one remedy was Nagle's
algorithm for requests, which had [shown no gain](resident-chunks.md), and left each reply to go by itself.

## Options

Only the last was built. The others were ruled out by arithmetic.

| | Why not |
|---|---|
| Always linger for 1 ms | A miss has up to six hops, so an idle cluster would lose 6 ms of its 10 |
| Hold replies as well, until a round trip has passed | The rate then depends on the network's delay, and has no bound where that is short |
| A token bucket, with links in line for it | With 199 peers a link would wait 12 ms for a token, and still have one frame to send |
| **A debt of time, by which each link spaces its own sends** | |

A node within its budget never waits, and nor does a link that is seldom used. In the unit tests' model, 24 links that are offered 30,000 or 400,000 frames a second make
16,000 sends within 5%, and a frame waits under 0.9 ms on average. Real timers round up to a millisecond, so real waits are longer and real batches fuller.

The budget is for a node, not for a thread. At 2,000 for each thread, workers of two threads on loopback would have waited, though a send is cheap there.
It cannot be learned from the time of the system call, since a tunnel does its work in another process.

## One connection for both directions

A's requests to B and A's replies to B were on two connections, so the budget had to be divided among twice as many links, at twice the delay. Whoever dials now offers
its connection to the peer. Two servers that each stop reading while their replies are unread would deadlock, so only the end that accepted may stop.
Quick requests have this connection to themselves, which also takes them out from behind the pages of copies and backfills.

**Neither has a measured gain by itself.** On one machine, 25 workers on seven cores each sent about 2,000 times a second, far within the budget.

## What an overload multiplied

These were found by reading, after an overload of over 100 workers had outlasted its cause. That run has not been repeated.

| | Was | Is |
|---|---|---|
| Hedges | every request, once requests took over a second | one for 16 answers and 40 a second, and any request that is 16 times slower than usual |
| Withdrawals | a request and a reply for each hedge that won | only for scans and backfills |
| Probes | 20 a second for each peer that is passed over | a budget like that of hedges |
| Retries | every 50 ms | a quarter of the time waited, up to 400 ms |
| `store.keep` | a message to every worker for each old position in use, of which an overload makes hundreds | at most one a second to each worker, with all the positions |

## At 50 workers nothing batched

[The full run](on-separate-machines.md) sent 15 packets for each read. We suspected hedges, keep-alives and bare acknowledgements. The counters say otherwise. These are for one worker and one second, with 500 reads:

| Lookup requests | Their replies | Forwarded reads, and replies | The log | Keepers | `store.keep` | Hedges | All sends | Packets |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2,610 | 2,570 | 640 | 140 | 55 | 55 | 19 | 5,650 | 7,700 |

So each was far within its budget of 16,000, and its links did not wait. A packet cost about 54 µs outside the process, at each end, so the budget would have been reached only with half of the machine gone.

| Option | |
|---|---|
| A smaller fixed budget | An idle node would wait for no gain |
| Relays in a grid of 7 by 7 | On paper, two hops of 2 ms against one of 5, and twice the network's tail |
| Replies at once, with the waiting requests aboard | On paper, 4.5 ms of waiting for a round trip against 5 |
| Each worker asks only a third of the others, who have all shards between them | A third of the packets, but every replica again keeps every key in memory, and it needs a placement in fixed triples |
| **A budget that falls to 5,000 as the threads get busy** | Latency is spent only when processor time is short |

The longest wait was first 12 ms (`390457ad`), which holds 49 links to that budget. It is now 4 ms, since a hint then had 20 ms for up to six hops.
On 12 real workers, one had made only 735 sends a second, of 11 messages each, and we blamed the pacer. But its threads never parked in that profile: a saturated runtime batches by itself.
**The smaller budget has no measured gain by itself.** No local worker that shares its core reaches it.

[The budget is fixed again,](one-hop.md#packets) and a busy node spends a part of its round trip instead.

## What a request costs

A lookup request had three boxed futures, two timers and about a dozen locks, and each message hashed two pairs of strings to find its counters. Now a connection has one timer for all its calls, and a call for many lookups has one for all its hedges.
On 20 workers that shared six cores, the store's client, its routing and the counters fell from 7.3% of all time to about 4.2%, in one profile each. Equal runs on that machine differed by half in absolute time.
What is left is flat: half of the messages' time is the kernel's, and no other function has much over 1%.

A wrong limit turned up by reading. No call counted for more than 30 ms, so where the median round trip is over 14 ms no peer could be a laggard, however saturated. The limit now follows the median. Its gain was not measured.
