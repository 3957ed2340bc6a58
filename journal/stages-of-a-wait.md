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
