# What a read waits for

**Problem.** At full size the median read took 46 ms, where a round trip takes 3, and nobody had split that.

`weir_wait_seconds` now times one wait in 16 at each of [fifteen stages](../crates/net/src/waits.rs), and `scripts/waits` shows them.
This machine's kernel has no netem, so `scripts/distant` delays packets through a TUN device.

The local figures are single runs of 12 workers on five cores, with 40,000 accounts and 1.2 ms for each packet. The machine had twice as much work as cores,
and a ping took 4 to 13 ms in equal runs. **So trust the counts, and compare a time only with the ping beside it.**

```
SCALE=4 WORKERS=12 MEMORY=384MiB CORES=5 scripts/distant 1.2 scripts/site --rate 5000 --readers 320 --depth 16 --together 8 \
    --round-us 1000 --warm-up 35 --during 'scripts/waits target/site/run 8'
```

| Before these changes | For each read | Mean, ms | p99 |
|---|--:|--:|--:|
| A ping | | 9.3 | 55 |
| A forward, in all | 0.47 | 11.3 | 61 |
| A batch waits for its link | 1.04 | 1.0 | 15 |
| A forward waits for its home's stream | 0.03 | 4.4 | 38 |
| For its home's fill | 0.02 | 13.8 | 97 |
| A request for lookups | 0.10 | 11.2 | 58 |
| A hit waits behind earlier reads | 0.32 | 14.5 | 97 |
| A reply is held | 0.15 | 4.5 | 30 |

Here a forward is a ping and 2 ms, and the ping is mostly a wait for cores.

## Gaps, holds and silence go by a ping

The gap was half of a typical call, which includes the gap and the home's fill. A node now times a ping twenty times a second. Pings and pongs leave at once, so they measure only the network and both ends' threads.

| | Was | Is |
|---|---|---|
| A busy link's gap | half of a call | half of a ping |
| Its bound, with 28 workers of six threads | 3.6 ms | 5.4 ms, which takes a ping of 11 ms |
| A reply's hold | two calls, and 25 ms at most | one ping, and 5 ms at most |
| A peer is silent after | four mean calls | eight pings, if that is less |

In an overload pings wait for threads, so gaps grow and no more peers seem silent.

**No gain of these could be told from the noise here:** the local workers were seldom busy enough to keep a gap. In the simulated network, where calls take 100 ms and pings 2, a stalled peer is found in under an eighth of the old time.
The cost is more packets. By [the arithmetic of holds](packets-to-clients.md#the-problem), that is up to 0.3 for a read.

## Forwarding two entries back

A read's position is the floor of those behind it in its pipeline, so their homes had to reach the gateway's newest entry.

| At 9,000 reads and 450 writes a second | Ping, ms | Forwards that wait for the stream | Fills for a read | Workers' µs |
|---|--:|--:|--:|--:|
| At the gateway's position | 12.3; 4.2 | 13%; 8% | 0.67; 0.67 | 334; 354 |
| **Two entries back** | 8.6 | 4% | 0.66 | 332 |

It applies to a connection that has pipelined, to reads that are transactions of their own, and while those entries are within 30 ms. It stops at the read's floor and at its catalog.
A mistake there could not give a wrong answer: the gateway asserts that an answer meets the floor, and a home declines another catalog.

Expect less at full size. A hit on a key that has just changed raises the floor all the same, and by Zipf's law about a quarter of reads are such.

| Not built | Why |
|---|---|
| Serve hits and local fills two entries back too | It would end those waits, but each new cell would be replayed through two more entries. That trades processor time for a few milliseconds |
| Have all workers publish an entry at one time | Their followers take different times for it, and any session that reads its own write would break the step |
| Send a lower floor, and ask again if the answer is overtaken | A second round trip is longer than the wait |

## On twelve machines

This is one run of 12 workers of 5 cores, with 10M accounts, at 185,000 reads a second, which is 70% of their peak. It had the pings and [detours](a-slow-relay.md), but did not yet forward two entries back.

| | For each read, calm | Calm: mean; p99, ms | A worker is lost | Its shards are copied |
|---|--:|--:|--:|--:|
| A ping | | 15; 108 | 12; 107 | 21; 123 |
| A connection waits for a thread | 0.69 | 1.8; 25 | 1.6; 25 | 3.5; 41 |
| A batch waits for its link | 0.15 | 3.1; 25 | 2.7; 17 | 5.2; 39 |
| A forward, in all | 0.35 | 26; 151 | 20; 121 | 38; 233 |
| It waits for its home's cells (`home_stream`) | 0.07 | **25; 123** | 23; 120 | 31; 159 |
| For its home's fill | 0.06 | 20; 135 | 13; 98 | 29; 224 |
| A request for lookups | 0.18 | 17; 103 | 13; 87 | 24; 124 |
| It waits for its replica's store | | 0.2; 4 | 0.2; 2 | 0.4; 13 |
| A hit waits behind earlier reads | 0.40 | 32; 211 | 23; 128 | 54; 344 |
| A reply is held | 0.15 | 7.5; 37 | 6.8; 32 | 11; 58 |

A machine sent 0.43 packets for a read, of which 0.18 were sends to other nodes. We have no such count from before the shorter hold.

## What stands in the way

- **A ping's median is 10 ms, where the bare trip took 3 in earlier runs.** The rest is probably the wait for cores and threads at both ends: a ping took 10 ms from the quickest worker on average, and 39 from the slowest. Of a forward's 26 ms, 15 are that.
- **A fifth of forwards wait 25 ms for their home's cells,** which is 5 ms of the mean forward. The stream is not late, since lookups find their position at once. So it is the follower, probably because its batches wait for lookups of their own.
  Two entries are less than 20 ms, so they should end at most half of those waits. More entries were not tried.
- The home's fill and the links' gaps are about 3 ms each. Holding replies adds 7 ms to the early reads of a pipeline, since timers ring 2 ms late.
