# A pipeline's replies share a packet

All figures are single runs on a machine with three to five times more work than cores, built with no link-time optimization. Trust the counts, and not the times.

## The problem

At [full size](where-the-time-goes.md#the-third-full-run) a packet costs 30 µs at each end, and the tunnel took a sixth of each machine. [Links between workers](links-that-batch.md) had a budget of packets. Nobody had counted those to clients.

The kernel's counts for each socket (`ss -ti`) show that they are most of them. This is six workers that forward every miss, at 20,000 reads a second on 600 connections:

| For a read | Packets |
|---|--:|
| Requests from clients | 0.26 |
| Replies to them | 0.39 |
| Bare acknowledgements, from clients; to them | 0.36; 0.08 |
| Sends between nodes | 0.35 |

The reads of a pipeline come back from their homes one by one, and the session sent what it had each time that the next was still away. A client that has nothing to send acknowledges each such packet, so it costs two.
If five reads of eight are away, and come back in any order, that makes 2.3 packets, and one more if the first read was a hit.

[An earlier change](one-hop.md#packets) kept those packets 1 ms apart. That is nothing where the replies are spread over 20 ms, and it let the first go at once.

## Options

| | |
|---|---|
| Hold replies until the whole pipeline is answered | One slow read would hold up the finished ones before it, without limit |
| Hold those whose requests came in one packet | It needs the places where packets ended, and still needs a limit. Not built |
| A fixed delay | An idle cluster would wait for no gain |
| **Hold them for up to two usual round trips, as far as the worker is busy** | Chosen (`net/src/pacer.rs`). It is the rule by which links already spend time, and ends at 25 ms |

The hold counts from when the first unsent reply began to wait. Replies leave as soon as the input runs out, so a client that does not pipeline never waits.
Nor does any on a worker that is under a quarter busy, or whose calls take under half a millisecond.

## What it gains

`SCALE=2 WORKERS=6 WEIR_TEST_KEEPING=forwarded scripts/site --rate 14000 --readers 600 --depth 16 --together 8`, with both builds running at once on the same six cores. A request's packet had only three reads.

| | Before | After |
|---|--:|--:|
| Packets of replies, for each of requests | 1.45 | 1.24 |
| All packets of clients, both ways, for a read | 1.26 | 1.04 |
| Read p50, ms | 7.0 | 7.9 |
| µs a read, where a packet is cheap | 164 | 164 |

With sixteen saturated workers and full pipelines the first row was 1.01. We have no such count for the old build.

By the arithmetic above, the full size should lose about 0.3 packets a read, which is 10 to 15 µs of the 285 that its machines had for one. **That has not been measured.** This machine's kernel cannot delay packets.

The price is latency while a worker is busy: the early reads of a pipeline now wait about as long as its last.
