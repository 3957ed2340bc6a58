# What an entry of the log costs, and a small write

**The problem.** The goal is 190 µs on all nodes for a write. At the peak one took 270 to 380. But at 2,500 writes a second, which is what 100,000 reads bring with them, it took **1,700**, or half of the eight cores.
An entry cost about 4 ms over three voters and four workers, however little it held, and there were 650 of them a second.

All figures are from `pgbench` on four workers of two threads: half inserts with two foreign keys, three tenths inserts with two further indexes, and a fifth updates by key. The cluster had eight cores of a machine
whose others were overloaded. **One binary's runs differ by up to a factor of 1.7,** so trust the counts and the shares of a profile more than the times.

## The roofline

An entry needs three fsyncs (60 to 95 µs of processor each, measured alone), and eight messages: two appends, their replies, and one to each worker. At about 15 µs for a message, that is 0.4 ms.
It had sixteen messages, and 68 switches of thread. The profile was flat, and every function in it was slow: encoding a submission of 100 bytes took 3 µs. A thread that wakes finds its caches cold.
So the cost follows the wake-ups, and the amount of code that runs after each.

## What was changed

The first four were built together, so their gains are told apart only by counts and by the profile.

| Change | By itself |
|---|---|
| A voter runs on one thread. Each of Raft's tasks used to wake a sibling thread, which found nothing to do | With the next: 16 switches for an entry at the leader became 7, and 26 at the followers 12 |
| openraft sends each follower an empty append to tell of a commit. Those are dropped, and the next entry or heartbeat tells it. Raft dates a reply by the earliest request that it could be for, so no proof of freshness looks newer | 4 messages of 16 |
| A worker's request for entries is answered in parts, for 150 ms or a megabyte. It used to ask again after each | 4 messages of 16 |
| A voter's replies wait until its ready tasks have run | An entry and the verdicts on a worker's writes share one system call |
| A statement's future took 66 KB, and was copied five times. An `async fn` that takes a future holds it twice, and three of them were nested | `memmove` was 9.5% of a worker |
| Statements on tables keep their plans | Planning was 6% of a worker, and is gone from the profile |
| Workers that are over 70% busy get entries up to 8 ms apart, and send two batches of submissions for each | See below |

| Before; after, in the quietest run of each | Writes/s | Latency, ms | µs on all nodes | of which the leader | the followers |
|---|--:|--:|--:|--:|--:|
| One client | 448; 595 | 2.2; 1.7 | 4,760; 2,880 | 1,470; 770 | 1,570; 790 |
| 2,500 a second | | 4.1; 2.8 | 1,650; 1,250 | 380; 270 | 410; 290 |
| 10,000 a second | | 4.5; 5.7 | 560; 470 | 91; 64 | 91; 65 |
| 384 clients | 23,200; 25,200 | 16; 15 | 267; 227 | 26; 20 | 23; 19 |

Later, with the store's own gains too, the build from before all this and the new one took turns:

| Before; after | Writes/s | µs on all nodes | of which the leader |
|---|--:|--:|--:|
| One client | 342; 433 | 4,430; 2,900 | 1,390; 740 |
| 2,500 a second | | 1,270; 1,005 | 280; 190 |
| 32 clients, twice | 5,187 and 5,779; 7,126 and 7,244 | 926 and 864; 575 and 563 | 169 and 158; 88 and 84 |
| 96 clients, twice | 10,019 and 10,859; 14,871 and 15,177 | 529 and 504; 324 and 325 | 80 and 76; 40 and 40 |
| 384 clients | 20,500; 24,600 | 281; 216 | 30; 20 |

A worker may also have eight calls of submissions under way now, not four, and further ones wait 1 ms, not 4. That was not measured by itself.

An entry now costs about 2.3 ms. The saving at 2,500 a second is less than that, because quicker entries are also more: 1,000 a second, where there were 730.

**A kept plan** has its parameters left open, and is used only if it reads by keys. The first version left constant expressions in it, so `id = $1::bigint` could not go to an index. They are now computed before each run,
and if one fails the statement is planned as before. Its memory was at first counted with every statement, which made a test of crowding run out sooner. It is now leased when a plan is kept.

## The interval

The hard site on six cores at 40 reads a write, one run each, at a load average of 120:

| Interval | µs for a read, at 20,000 reads/s | at 40,000 | Writes' p99, ms |
|---|--:|--:|--:|
| 1 ms | 194 | 113 | 29; 29 |
| 5 ms | 180 | 110 | 27; 30 |
| 10 ms | 172 | 104 | 32; 39 |
| By load, as it is | 186 | 100 | 30; 35 |

A long interval saves about a tenth. But a client that waits for each write loses all of that interval, even when the cores are idle. So it is long only when they are not.

## Wrong guesses, and what was not built

Zeroing ahead and batches for one follower [have since been built](filling-an-entry.md).

- **The catalog's maps** were thought to cost 77 µs. They are 0.7% of a worker, so they stay.
- **Hashing tokens at the gateway** would save little. On the hard site the leader's check takes 9 µs for a write, and each voter's history 5. Half of the latter is inserting into tables that are too large for the caches,
  and under a fifth is making keys. Indexes that start with the same columns could share their tokens.
- **Zeroing a segment ahead,** so that an fsync changes no length, took a bare append from 240 µs to 165, and `O_DIRECT` did no better. That is a twentieth of a lone write, on a file system with no journal. It was not built, and should be measured on one that has.
- **Keeping the segment open** would save 2% of a follower. But a voter whose folder has been deleted would go on acknowledging writes.
- **Sending entries to one follower at once, and to the other in batches,** would save about a fifth of an entry. It gives up the second follower's cover for a slow fsync.
- **A lease for proofs of freshness** would spare strict reads the followers' round trip. It would make them depend on clocks.

What is left of a lone write is eight wake-ups in a row, an fsync of 0.35 ms, and about 0.7 ms in the leader, of which a third is openraft.
