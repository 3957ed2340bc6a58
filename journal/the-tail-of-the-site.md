# What broke the site's bounds below its peak

**Problem.** The held rate was under half of the peak. A trial said only that latency was too high. It now also prints the p99 of each second, and which views' reads were slow with nothing ahead of them on their connections.

## A wait that no load explains

With no writes, and cores to spare, p99.9 was 97 to 130 ms against a bound of 100. Three views had 99.8% of the time of slow reads, and all three read windows of time.
A session never goes back in time. One that had read a plain view of `now()` had seen the time of the latest entry, and so its next read of a window waited for the next move, of which there were four a second.
That was about one read in a thousand. The window time is now taken from the entries' own.

## The crash

At 25,000 reads a second and scale 1, on a busy machine, p99 went from 6 ms to 87 for 0.3 s in one run, and to 541 for over a second in another. The profile of that time has the same shares as the rest.
The six threads that were left had been about 80% busy, and reached 96%. So the held rate is bounded by what three quarters of the threads can do with slack, and not by any one step of recovery.

## The sum of all changes

Release 0.1 and this one took turns on a quiet machine, at scale 2 on 8 cores, each with its own load. The search had three trials for 0.1, and four for this one. Most of the gain is from partial state, cheaper writes and the new evaluator.

| | Held, reads/s | Peak | µs a read at the peak |
|---|--:|--:|--:|
| `b762a0f` | 27,759; 28,706; 30,822 | 49,068; 50,744; 38,526 | 170; 168; 214 |
| Now | 70,656; 57,363; 69,587 | 124,900; 143,405; 146,287 | 67; 60; 57 |

The held rate is still about half of the peak. Twice the next rate up was lost in the first ten seconds, where the migration is. That has not been looked into.

## Storms

A read was refused only after it had waited a second in a long queue. A connection starts at most 256 reads ahead, so a queue seldom got that old: the excess stayed in the clients, and every read waited behind full windows.

- *Refusing whenever the queue is over a few ms old.* A client that warms a view with one long pipeline would get errors, where PostgreSQL gives none.
- *Going by the queue's length.* Thousands of connections with one read each make a long queue too, and can only wait.
- **A queue that stands.** Once over 1,024 reads of one view have waited for half a second, reads that are behind another of their connection are refused at once while the queue is over 5 ms old (`views/src/storm.rs`). Chosen.

The price is that more than four full pipelines on one cold view of one worker count as a storm, even if their clients would have waited.
It has been tested against a model of the queue. The one storm that was run began on a cluster that was already overloaded, and its refusals had a p99 of 1 s, so **the goal of 20 ms had not been shown.**

A second storm, at three times the 35,000 fills a second of six cores, had refusals with a p99 of 268 ms, and fills with a median of 222. **The age of a queue's first read is the wrong signal.** Whenever the queue had emptied, every pipeline sent its
whole window at once. Thousands of reads were let in before the first was 5 ms old, and the refusals behind them had to wait for their replies. The model had missed it because its reads came evenly.
A newcomer is now refused if the queue is longer than was served in 5 ms of late.
