# Having heavy keys ready

Figures are single runs on a busy machine, unless they are said to be of real machines.

## The problem

In the [second run at full size](where-the-time-goes.md), `CREATE` had no key ready after 100 s with the machines 71% idle, 13,000 keys then took ten minutes under load, and a few views stalled connections for ever. Those were five faults.

| Fault | Cause | Fix |
|---|---|---|
| Nothing was ready | Lists were counted one index at a time, by an aggregate that made a group of each, even of unique keys. No key was begun until all were counted | Replicas compare keys, skip the rest of a long list, and take the next shard that they hold (`store/src/long_lists.rs`, `serve/counting.rs`). Keys are computed as they are found, the dearest first |
| Ten minutes, with cores idle | One slice at a time passed a worker's gate of idle time, and on a busy worker one in 8 ms. Twelve real workers each did 20 portions a second, of about six slices | A turn for each thread. Work that a reader waits for is urgent, and has a slice in every round (`fill/background.rs`) |
| Whole totals stalled | A whole read asked for shards in rounds, and only the first round could fetch the head. A worker with no copy scanned the table in the others. Nor were those keys prepared | One lookup asks for all rows, and the shards are asked only if they are too many (`upquery/whole.rs`) |
| Related tags stalled | Each change counted a group afresh | [Bounds on the unlisted groups](rankings-of-groups.md) |
| An `EXCEPT` of 400,000 rows or more stalled | A fill that was given up counted as having given one row. So the read learned a materialization, which takes two lookups a row where the plain plan takes none. On twelve real workers that was 45% of all lookups | It counts the rows that it has given so far |

A learned order is now prepared as a new view is. Portions go to their shards' homes, which have them in memory.

## Figures

Copies of the site's 315 views were created over 500,000 accounts, on four workers of two threads, with their indexes there and no key held.

| | Before | After |
|---|--:|--:|
| Keys that were computed; the least that each seemed to cost | 72; 260,000 | 434; 65,000 |
| `COMMIT` took | 16.7 s | 11.7 s |
| Rows that went through a selection | 179M | 64M |

Counting is a fifth of the reading of rows there. The rest is spread over reading files (over half of it) and joining. A key took about 0.5 µs of a core for each row that it read, against a roofline of 0.1 from memory: nothing is resident when a view is new.

For a total of 100,000 rows that is written more than it is read, five reads at five workers scanned 486,000 rows before, and now under 1,000.
On twelve real workers the stalls of the totals ended with that change.

## Options that were not taken

| | |
|---|---|
| Take the lists' lengths from the backfill | Most views use indexes that exist, so a scan would still be needed |
| Sample a table's primary index | Its order is not random, and a list of its own first column is in one shard |
| Read the lengths off the files' index blocks | It would be hundreds of times cheaper, but misses what is in memory, and counting is no longer the limit |
| One scan for all keys over the same rows | Segments of groups already share the counts beneath rankings, once they are loaded |
| Make all work urgent at a worker where some reader waits | Built first (`4f8cad58`), since it needs no message. But in an overload a whole key of 500,000 rows still took 35 s, we think for the idle time of workers that had no such reader. It also hurried preparations that nobody waited for |

The gain of urgency has not been measured by itself. It costs other readers: each round of a thread then has a slice of up to a millisecond. That is the price that [idle time](idle-time.md) had removed from a ranking's first read, and it is paid only while somebody waits.

## After a restart of all

A key was sometimes computed although a checkpoint had it. Its owners were not serving yet, or had not begun to restore it, and so said that they had nothing. The log does not notice a quick restart, so all seemed to be up.
Now a worker restores once all others answer, and an owner that has a key saved restores it for whoever would otherwise compute it.
With just that the test of a restart still failed in 2 runs of 12. So a worker that is called down for a moment keeps its checkpoint, and a peer that is starting or times out is asked again for up to 5 s.
Then 18 runs of 18 passed. Which of those two mattered is not known.

The second also covers what we saw in an overload, where two workers computed the same keys at the same time.

## Cold starts and storms

| 500,000 accounts on six cores, from a restart of all | No answer in 10 s | Read p99 under 100 ms after |
|---|--:|--:|
| 16 workers at 6,000 reads a second, before | 2,396 | about 40 s |
| 4 workers at 8,000, with urgency | 54 | 17 s |
| 16 workers at 6,000, with all of the above. It counts from 20 s on, through a migration and a crash | 1 | about 45 s |

These have other changes of their time too. Until then the workers are overloaded by cold reads of all views, and few reads wait for a heavy key. **The goals of no unanswered read, and of 2 s after a restart, are not met.**

1,500 connections asked three workers of 512 MiB for new keys of a `max` over a join, as fast as they were answered. They got 80 to 97% of the 2,180 a second that eight connections get, in 0.7 s each, and no worker passed 240 MB.
That is a pool, and so is hardly refused. An open load of ten times what a view can serve was not run again.

## Wrong guesses

- That the totals were evicted, or their operators left behind. Their owners had them all along.
- That the `EXCEPT` made no lookup for each row. That was true on every site of one machine, where no fill of it had been given up.

## What stands in the way

- A key is found by its first list alone. One that fans out later is computed at its first read.
- The first read of an order that was not declared waits for it to be learned, with any index that takes, and then for its key.
- The most followed account's `EXCEPT` is 33M rows at full size, with no limit. At 0.5 µs a row that is 16 s for each read.
- Each preparation counts its lists again.
