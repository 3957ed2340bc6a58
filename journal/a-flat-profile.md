# A read with no large item

**Problem.** At scale 5 on 8 cores the hard site held 50,000 to 62,000 reads a second, about 60% of its peak, at 101 to 117 µs a read. The goals are 100,000 and 55.

The figures here are single runs on a machine with one to ten times more work than cores, without link-time optimization. One binary gave from 64 to 149 µs a read there, so counts and shares decided.

## Where the time is

Of 123 µs, upqueries had 28, fills 17, following 16, protocol and session 14, clients' sockets 10, and messages between nodes 8. No function of ours had 1% by itself, and all atomic instructions together had 7%.
On these machines a load that misses the 1 MiB of a core's own cache takes 150 ns, and a line takes 240 ns to pass between two cores. So a read costs about as many lines as it touches.

Timing each fill showed that 46% found all their cells, in 20 µs. The rest took 97 µs to get two cells each, and so had 85% of the time. A read makes 1.4 to 1.9 lookups in the store. **Cheaper warm fills cannot gain much on this site.**

## Why the held rate is below the peak

A profile by half seconds and by thread, of a trial at 75,000 a second, showed four things.

- **After the crash, six threads are 85 to 95% busy while two cores idle.** Each worker has two threads, so no more than three quarters of the peak can be held.
- Before it, all eight cores are 92% busy, and compactions take 0.6 of one for 7 s after the migration.
- Each new catalog [held up every worker](carrying-a-binding.md).
- Some tasks kept a thread for over 2 ms. In 4 s on four workers, following did so 439 times, upqueries 67 times, and page faults 58 times.

## What was changed

| Change | By itself |
|---|---|
| Bindings are [carried](carrying-a-binding.md) | not timed |
| A cheap fill may overdraw a round, while its view has no queue. A turn cost about as much as such a fill, and sent the replies before it in a packet of their own | Before, 40% of the time of fills that ran in place came after a turn. After, at most 1,235 of some 35,000 fills waited for one |
| While a large heap grows, the thread that watches memory touches the next 16 MiB first. The first touch of a huge page took 5 ms, probably because the host had yet to back it, and some were under a cache's lock | Page faults on serving threads went from 1.7% of all time to about 0.2%, and none held one for 2 ms. The time itself has only moved |
| Short integers and strings are printed with no branch on their length. A statement's parts, and more of a connection's, are prefetched together | Printing went from 1.1% of all time to 0.9%. The prefetches were not timed |
| Rows that were looked up by `IN ($1, ...)` are not tested against that list again | That test was 8% of a read of twenty keys, and grew with the square of the list |

With all of these, and the changes to following and to the store that were made meanwhile, that trial's p99 went from 133 ms to 16, and its p99.9 from 199 to 36.

## What did not help

- **Huge pages for the code,** tried again with two workers of each kind in one cluster, and then swapped. They took 3 to 6% more time.
- **Letting peers' messages overtake clients.** A cold fill makes several round trips, and each waits behind all ready connections at both ends. So we gave connections 2 or 3 tasks a thread in place of 64, and read the sockets every 7 or 9 tasks in place of 61.
  In a closed loop p99 was 25 and 34 ms, against 32 and 23. At 72,000 a second it was about 11 either way. The wait seems to be behind the long tasks above, and not behind connections.
- **Recalling no keys from their homes, and forwarding no reads,** switched in turn within one run at 55,000 a second. The better trial of each had a p99 of 19 to 21 ms, so the noise hid any difference.

## Not built

- *Keeping a hot answer as it is sent.* Integers and strings are now cheap to print. It would still help pages of floats and numerics, whose printing is a third of a hit.
- *Keeping a connection on one thread.* About 3 µs of a lone read go to fetching its connection's state from another core. It would take a scheduler of our own.

## The sum, on a quiet machine

Release 0.1 and `f44ea638` took turns at `scripts/reach site --trials 4`. The later is a [guided build](guided-builds.md), and also has the changes to following, the store and the log. Their shares of the gain were not measured apart.

| | Held, reads/s | Peak | µs a read |
|---|--:|--:|--:|
| `b762a0f` | 9,248; 13,304; 5,403 | 27,491; 19,774; 16,060 | 302; 403; 445 |
| `420eb678`, earlier and by itself | 62,020; 50,061; 57,290 | 92,191; 74,415; 101,274 | 101; 117; 101 |
| `f44ea638` | 66,894; 114,863; 120,704 | 167,234; 203,050; 150,878 | 56; 49; 54 |

The host took much time from the third run of 0.1. In a storm of three times what six cores could fill, the guided build's refusals had a p99 of 32 ms.

## Beside ReadySet

Noria's `vote` reads an article with its count of votes, and one statement in twenty inserts a vote. There were 100,000 articles, with keys by Zipf's law at 1.08, and `pgbench` sent prepared statements. Each system had two cores: ReadySet (`2db16dae6`, of 29 May 2026,
with a deep cache and no sampler) with its PostgreSQL 15, and one worker with its voter. ReadySet had link-time optimization and Weir did not. One run of 5 s each, on a busy machine:

| A second, and µs each | Weir | ReadySet |
|---|--:|--:|
| `vote`, 64 clients | 60,238; 30 | 28,786; 68 |
| Only reads | 113,362; 17 | 41,354; 43 |
| Only reads, 16 clients with 32 before each Sync | 819,540; 2.4 | 53,997; 25 |

**Our first run was unfair,** and gave ReadySet 140 µs a read. It spends long on certificates for each new connection, which we had counted. These figures start four seconds after the clients have connected.

## What is left

The run that held least lost its trials in their first ten seconds, when the worker that the last trial killed is still cold and the migration runs. With three workers afterwards, p99 was 2 to 10 ms. The cause has not been profiled.

Near the held rate, the slowest reads are cold fills with several round trips. Of some 75,000 reads at one worker, 16,500 waited for a fill, for 3 ms on average, and 1,000 of those for over 8 ms. Three views that add up many lists had a third of these.

That worker is now [warmed](warming-a-worker.md).

## The shapes and the fills that miss their goals

`lanternpost shapes --scale 0.3` on six busy cores, without link-time optimization, in one run each. Reads are not pipelined.

| Share of the time | `count` | `ranked-merge` |
|---|--:|--:|
| Clients' sockets | 25% | 17% |
| Protocol and session | 19% | 18% |
| The runtime | 7% | 6% |
| Fills, and the store's reads | 16% | 28% |
| Writes and the log | 18% | 15% |

**The roofline** is the sockets and the writes, which no cheaper read would spare. If all else were free, `count` would go from 2.1 times PostgreSQL's rate to about 5, and `ranked-merge` from 3.4 to about 10, its goal.

With two threads, protocol and session take 12 µs of a lone read. A line passed between two of these virtual cores in about 240 ns, or in 50 for one pair in five. Which pairs those were changed within a second, so a worker cannot choose near cores.

A batch of lookups now asks for its locks' lines with `prefetchw`, and a hot cell is no longer written by each read. **Neither was timed:** the machine's noise was ten times what they can gain.
On the site no caller had over 0.3% of the time in `memmove` or the allocator, and lookups in the catalog had 1.2% in all.

These ideas are left, and none was built:

- *An `epoll` and a task for each thread's connections, within the one runtime.* It would keep a connection on its core, as [a runtime for each core](hits-on-many-cores.md) did for a third more lone hits, and misses would wake no other thread. It is also the best hope for the lone hit against Redis, and for 10,000 connections.
- *Fewer shared lines in a fill.* By a count in the code it writes about fourteen: counters, the scheduler, the list of flights, and counts of references.
- *Refusing a storm's excess sooner.* Replies are in order, so a refusal also waits for the fills ahead of it on its connection. A shorter queue would cut that, at the price of fewer fills.
