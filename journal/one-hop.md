# One hop, and no read made twice

## The problem

In a large cluster most reads are forwarded. At 32 workers, requests and forwards took 83 µs of a read, with four sends, against a budget of 5 µs and 0.2 packets.
Hits and fills also came to 1.16 to 1.36 for each read, and nobody knew why.

All figures here are single runs on four cores of a busy machine, in closed loop, built with no link-time optimization. Equal runs differ by up to half in time, so trust the counts.

| Setting | Command, with `scripts/site --warm-up 25 --seconds 9` |
|---|---|
| Crowded: 16 workers share the cores, and a read takes 200 ms | `SCALE=2 WORKERS=16 MEMORY=512MiB` |
| Few: 4 workers | `SCALE=5` |
| Hot: 4 workers forward every miss, with no writes | `WEIR_TEST_KEEPING=forwarded SCALE=2 MEMORY=2GiB`, and `--reads-per-write 1e12` |

## Reads that were made twice

A session never goes back. So when one read of a pipeline is answered at a later position than it began at, the answers behind it are too early, and are asked for again.
Counters showed that a few late answers do all the harm, since each overtakes about eight reads. They had two causes.

- A home filled a guest's read at the gateway's position only up to 12 positions back. Under an overload 12 to 18% of guests were further back.
- A worker that forwarded little kept no older versions at all, so any read that had waited for its turn was filled late. A quarter of reads wait so at the peak.

| Option | |
|---|---|
| Start no read behind one that waits for its turn | It mends only the second cause, and a storm is told by the length of those queues |
| Pin each waiting read's position | A guest's position must be kept before the guest arrives |
| Serve all reads a few positions behind | The answers of hot keys would be born outdated |
| Keep a second of versions, always | A worker whose reads never wait would copy its hot cells for nothing |
| **A *reach* that follows the waits** (`views/src/reach.rs`) | Only this was built. It doubles while over one miss in 256 is beyond it, up to 96 positions, and ends with the waits |

| For each read | Made again | Hits and fills | Forwarded | Sends | µs |
|---|--:|--:|--:|--:|--:|
| Crowded, a reach of 12 | 0.38 | 1.40 | 1.12 | 1.67 | 383 |
| Crowded, up to 96 | 0.07 | 1.08 | 0.88 | 1.38 | 312 |
| Few, no reach | 0.76; 0.75 | 1.76; 1.75 | | | 99; 65 |
| Few, up to 96 | 0.02; 0.03 | 1.02; 1.03 | | | 93; 99 |

With few workers the gain in time is lost in the noise: a read that was made again there was nearly always a hit. [An earlier change](the-cost-of-a-cold-miss.md) had found that fills far behind feed an overload.
That was with the versions gone. With them kept, lookups did not rise, and flows that carry a key to another position went from 1% of the operators' cost to 2 to 4%.
What is left is reads that have waited for over 96 positions, and fills that begin again for a heavy key.

## What a forwarded read costs

It had a boxed future and an abort handle in its session, a channel and an entry in a tree at its connection, and a timer. At the home it had three boxed futures and a timeout. Each reply woke the session, and a slow one cost a second request.

| | Now |
|---|---|
| A call | A slot in its connection's table (`net/src/calls.rs`). Its reply waits there, and wakes only a task that has asked |
| A session | Waits for its first read alone. It looks at the others once for each hedge delay, or when one has met with trouble |
| Timers | One for the node (`lookout.rs`), which reviews the links that have calls, four times in a hedge delay |
| Is the peer well? | It has answered a later call, or else one ping serves all the calls of its link. A home that is behind the log declines by itself |
| A home | Answers a packet's requests together (`answering.rs`), with no future unless one must wait. Other threads take shares of 16 |

| Hot, µs for a read, with 0.43 forwards | Session | Answers, routes and guests | Messages | All |
|---|--:|--:|--:|--:|
| Before | 6.6 | 6.6 | 3.3 | 38.0 |
| After | 5.5 | 5.3 | 2.3 | 30.2 |

The faster run had warmed further, which is over half of the whole gain. By the profile a forward now takes about 7 µs on that machine, outside the kernel and the home's own lookup: 0.9 to choose the home, 1.0 to send, 1.1 to take the reply,
1.4 at the home and 2.6 in the two connections. It took about twice that. The roofline is about 2 µs: a dozen cache misses, and three copies and two checksums of 300 bytes.

**The flat frame was not built.** The design had one frame for each peer and tick, with a new kind of item. But frames already share a write, and making and checking their headers takes about 1 µs of the 7, of which a flat frame would save perhaps half.
It would have needed a second path for a cluster with 0.3. So an item is any quick `Request`, and no byte has changed.

**A timer for each link was rejected on paper.** With 24 links it would fire about as often as they send.

## Packets

| Crowded | Sends for each read |
|---|--:|
| As it was | 1.38 |
| A budget of 1,250 a second, and gaps of up to 16 ms | 1.34 |
| A budget of 400, and up to 20 ms | 1.19 |
| **A link lets the tasks that are ready run before it writes** | 1.05 |

With the pace below, and with segments, which took away three quarters of the lookups' requests, it was 0.77. The wrong guess was that a longer tick was needed. A link wrote its replies at once, and its node's own requests a moment later. A worker that gets a core every few tens of milliseconds can do little better than one packet for each peer each time.

[The budget](links-that-batch.md) used to fall to 5,000 sends as a node became 75% busy, with gaps of up to 4 ms. That is wrong at both ends, by argument.
With 15 peers and cheap packets, gaps of 3 ms would hold 3,000 reads in flight to under 300,000 a second, with a third of each core idle. With 39 peers and calls that take 25 ms, as [at full size](where-the-time-goes.md), it still made 10,000 sends.
So a busy node now spends up to half of its usual round trip, which is a geometric mean. If the gap is what makes calls slow, it shrinks. In the pacer's model, 49 links with trips of 50 ms make 5,000 sends where they made 12,250.
**This has not been measured on machines with dear packets.**

Replies from homes come in dribs and drabs, and a session sent its client what it had whenever it met a read that was still away. While links were keeping a gap, it then did so at most once a millisecond. That too had no measured gain by itself. [Such replies are now held for longer](packets-to-clients.md).

## A slower worker

A laggard used to lose all its keys, and got them back by probes. In a model where one of three peers can answer 70% of its calls, it was then left with 3% of them, and every key went cold at another replica.
Now its share is halved while it lags, and grows by sixteenths. It gets 46%, a fifth of its keys never move, and the longest wait is 24 ms either way. Lookups still pass a laggard over altogether.

## Faults

With 16 workers at 3,000 reads a second, one of which was killed, read p99 was 13 ms and its worst second 26. Before these changes and segments it was 33 and 135, in one run each.
Three workers of 0.3 beside three of this build forwarded every miss to each other, while one of each kind was paused for a second. None of 1.4 million answers was wrong or stale, and no read failed.

## Requests with no answer

Each peak run had reads that were sent again after a disconnection, and a few with no answer in 10 s. The disconnections are the load's own: it gives up a connection that has been silent for 5 s, with its 32 reads.
We suspected links, and logged every read that took over 2 s, with what it had waited for. None had waited in a link or for long in a queue. Each was one fill that waited for heavy keys.
In the first minute those were the first reads of whole views and rankings. Later nearly all were of one key, the `EXCEPT` of the most followed account, which took 3 to over 5 s each time.

## What stands in the way

- A third of guests wait for the home to reach the gateway's position, each in a task. The floor of a read in a pipeline is the position of the read before it, which is the gateway's newest.
- A fill that takes a well home over 16 hedge delays is begun at the gateway too, and the home gives up after 3 s.
- A pipelined read is decoded twice, once to start it and once in its turn. That is about 1 µs.
