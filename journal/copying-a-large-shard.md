# Copying one large shard beside clients

**Undone,** since it [overloaded the full cluster](#at-full-size). The code is in `4610f153`, and `798d2270` takes it out.

## The problem

In the [third full run](where-the-time-goes.md#the-events), a destroyed worker's ordinary shards were copied in about 80 s, which is some 10 MB a second each. The last was not done after 235 s of copying. It was probably the one of 6 GB, with the long NULL key.
The causes were found by reading, since that run has no profile of the copy.

## What bound it

Only a page tells where the next one starts, so a shard's pages come one after another. Each page of 2 MB paid for all of these in turn.

| Step | What it cost | Now |
|---|---|---|
| The source reads the page, and then seeks in its baseline | Two waits for [idle time](idle-time.md), in line with the backfill of the votes that was running. On a busy worker that line has an eighth of each thread | A shard that lacks a replica is read by ordinary threads. A mere move still waits for idle time |
| The receiver spills it | A third wait for idle time. It then rested for 2.3 times as long as that had taken, waiting included, up to 200 ms | It is an ordinary blocking write, with no rest. The pace of copies is the one brake on pages |
| The next request | It was sent only after all of that, and after the pace | It is sent when the page arrives, if no other shard wants the room. So memory has the same bound |
| Packing | It began after 300 s or after the last page, and reading stopped for it | Each 512 MB is packed while the next are read |
| Compression | LZ4HC, which takes 2.5 times as long as LZ4 | LZ4 while there are clients. Under writes the files land in level 0, and are rewritten anyway |

If a wait was 50 ms, a page took about 300 ms, or 7 MB a second. That fits what the ordinary shards took. The 50 ms is a guess.

## Measured

One shard of 1.5M rows and 400 MB, copied to an emptied worker beside three writers, on a machine with a load average of 140. The old build was optimized and the new one was not. Each ran twice, alternately.

| | Until all rows were read, s | From then until healthy, s |
|---|--:|--:|
| Before | 11.6; 9.0 | 3.2; 1.5 |
| After | 4.3; 4.7 | 7.2; 6.9 |

So reading is twice as fast, and **the whole showed no gain.** We put the slower packing down to the unoptimized build, and did not check that.
This shard is too small for packing to overlap, the links had no delay, and no backfill ran. So most of the table above is argued. The changes were not measured apart.

## What is left

**The goal of 120 s is out of reach for that shard.** It leaves 60 s for about 13 GB before compression, or 220 MB a second. Reading and sending a page in turn allows about 50, and the pace of copies may fall to 64. So expect three or four minutes.
To reach it, the rows of one key [must be divided](bulk-at-full-size.md#one-long-key).

| Not built | Why not |
|---|---|
| Several indexes of a shard at once | One index is most of this shard, and a shard has one stored cursor |
| Larger pages | Lookups share the connection, and wait behind each |
| Guessing where later pages start, and asking both peers | It would suit a dense list of ids. It reads some rows twice, and wasted pages would need a rule of their own |
| Packing on ordinary threads | It takes more than a core, which is all that a worker had idle |

## Read p99 during the copies

It rose threefold, and stayed so. The run ended before the last copy did, so there was no "afterwards" without one. In the same time reads of [`profile_hits` kept failing](a-minimum-that-many-share.md), each of which held up a pipeline for 10 s and had all workers scan for it.
That is the likelier cause. We did not test whether new homes were left cold.

## At full size

A worker was destroyed at 490,000 reads a second, once with this change and once without, on [the same loading](where-the-time-goes.md#the-events-with-valid-checks). Each is one trial.

| While its shards were copied | Read p50; p99, ms | Write p99, ms | Failed requests | Shards left, 200 s after the loss |
|---|--:|--:|--:|--:|
| With it, on 38 workers | 6,700; over 10,000 | 14,400 | 880,000 | 3 of 19 |
| Without it, on 37 | 42; 369 | 991 | 1,760 | 2 of 20 |

The second build also lacked a few changes to reads, but the first had served that rate until its copies began. In an earlier trial with this change, each worker that received a shard was only 4 to 9% idle, and the others 9 to 37%.
A pipeline waits for its slowest worker, so twenty saturated ones hold up every client. **The waits for idle time were the brake, and the pace of copies was not.** And the copies ended no sooner, so those waits were not what bound an ordinary shard.
It should not have been merged on an argument, when the one measurement showed no gain.
