# Which reads to learn, and how fast to build

**The problem.** The hard site served about two thirds of its later rate for the first minute, and was still building after nearly three. We logged each lesson, and the time of each view's fills.
Reads of 92 views had asked to be learned, in the order in which they happened to miss. Fourteen lessons were done after 80 s, most of them in 13 to 50 s, since up to eight ran at once.
Two views had 32% of the time of all fills, and they waited behind lessons for views that had 1%. Every one of those also adds to each write beneath it, for good:
a write on that site changes 21 rows and 36 index entries, at three replicas each.

## What to learn

- *Every wasteful read, in the order of asking.* That is what we had.
- *Rent or buy:* learn once the waste has come to what the build would cost. It needs the sizes of tables, which the planner does not have. And an application that reads one slow page now and then would never be helped.
- *A rate of waste,* such as 1% of a core. The same application fails it, and so would every test that counts rows.
- **A share of the worker's fills, or one costly miss.** Chosen. On a quiet worker the first wasteful miss has the whole share, and is learned at once. On a busy one a read must have 3% of the fuel of all fills,
  unless one miss costs 4 ms, which keeps law 9 at any load. The greatest waste goes first. The clock is fuel, so the simulator needs no other.

The other three were argued, not built. In one run each on a busy machine, the site answered 3.6 million reads in its first 80 s against 2.7 million.
That includes the change of pace below.

## The pace of a build

A build sends its corrections through the log, and rested after each in proportion to the *time* that it took, holding a lock so that the many lanes of many builds shared one allowance. We had been pleased with that.
An independent audit then found a view of a few hundred rows that took 108 s to create, against 7 s before the lock. A round trip to the log takes as long for five rows as for a thousand, so every shard of a tiny table
paid a full rest, and queued behind everybody else's.

Now a correction is charged by its rows, and those that are waiting share the allowance equally, so a small one hardly waits. Among clients a correction has at most 256 rows, so that no entry holds a worker for long.

## What we looked at and left

Compaction took 27% of one five-second profile, and we meant to try RocksDB's universal style. Over longer stretches it took 1% to 16%, mostly under 7%: it comes in bursts, about every fourth flush, and the profile had caught
several workers at once. Halving that would gain about 3%, and the universal style would rewrite the whole store to reclaim one dropped index.

## Reads that taught nothing

Waste was judged when a fill ended, by the rows that came back. A read that timed out never ended, and one whose test ran at the store got one row back for a whole table. A fill is now judged when it is dropped, by the rows that were scanned.
The limit of eight reads for a key became 64. Having none was rejected, since any reader can add to them. Replacing the oldest was too, since a reader could then keep Weir building for ever.

`feed_unopened` counts the stories of a reader's authors that have no marker. Keeping it would fan each story out to all followers. It is now the sum of the authors' counts, less the reader's markers on their stories, so a miss reads no unopened story.
A reader with far more markers than stories in the feed now pays more than before.
