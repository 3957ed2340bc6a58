# Whole views: partitions are keys, and feeds meet at round numbers

**Superseded** by [pulling answers](pulling-answers.md) and [partial state](partial-state.md). `3a4b18c` has this design.

## The problem

A front page ranked by votes has no key that leads to an index, so every story's count must be kept.
That must be spread over the workers, survive the death of any of them unseen, and be read at one
position. Classic sharded dataflow does it with an all-pairs exchange before each join and aggregate,
and progress marks between all pairs of workers, which is the one cost that Weir cannot afford.

The options below were weighed by argument; only the chosen ones were built.

## A partition is a key

Every worker sees every change, so it can hold any key of any operator without anyone sending it
anything. A partition is therefore an ordinary keyed flow whose key is a shard number: one table drives
it, and the other sides of its joins are partial keys, filled by upquery. There is no exchange before
a join, and no second kind of operator. Only reduced output (a shard's top k, its partial sums) crosses
the network.

## Finding a position that all partitions share

The price is that a partition is incomplete while a join partner is on its way. With hundreds of
partitions and steady inserts, there may be no position at which all happen to be complete.

| Option | Why not, or why |
|---|---|
| Stamp late deltas with their old positions | Every operator would have to keep several times at once. |
| Wait for replies after every entry | One round trip to the store per entry; falls behind for good under load. |
| Fixed epochs, say every 20 ms | Keeps up, but a client that votes and reloads waits out the epoch even on an idle cluster. |
| **Stop at the roundest position in reach** | A feed that is caught up stops at every position. One that is `n` behind still stops at every multiple of `2n`. No feed needs to know of any other. |

## Two copies of each partition

The first idea was to take each position's delta from whichever copy delivers it first. That is wrong:
copies skip different positions, and they can differ in what SQL leaves open (`1.0` or `1.00` as the
name of a group), so one copy's retraction need not match the other's insertion. Keeping both copies'
contents and diffing them on a switch is right, but doubles the memory and makes each switch cost the
size of the partition, and the lead changes hands all the time.

The exchange keeps instead what each feed is *owed*: its contents less what has been merged. Equal
deltas cancel there, so it stays near empty, and a switch is free.

Two separate pipelines, one per copy, would be simpler still. But each worker would be in both, for
different shards, so one crash would stall the two.

## Transport

At first each feed sent a numbered bulletin up the tree for every entry, to two workers that merged every view.
[That did not scale](whole-views-at-size.md). Results of up to 1,000 rows and 64 KiB still come down the tree whole.

Whole views share no operators with each other, which is what lets each have a position of its own. Those whose
partitions are equal share their feeds.
