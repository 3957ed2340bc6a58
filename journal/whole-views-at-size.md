# Whole views in a large cluster

**Superseded** by [pulling answers](pulling-answers.md) and [partial state](partial-state.md). `3a4b18c` has this design.

## The problem

The first design ([partitions, feeds and an exchange](whole-views.md)) was right, and had only been run on
twelve workers. Reading the plans of the large site's 43 whole views against its target size, 40M accounts
on 200 workers, showed that it would not get there:

- Four views join a few first rows to a table (`most_discussed` looks up 20 titles). The merge could read no
  table, so the whole of `stories`, `accounts` or `taggings` was sent to it.
- Every feed woke for every entry, and sent a bulletin even if it had nothing to say: 8,600 for each entry,
  all to the same two workers.
- Five directories have results of 80,000 to 400,000 rows, read as `ORDER BY ... LIMIT 20`. Each such read went
  to a merger, and sorted the result there.
- A feed's snapshot was one frame.

Unless a figure says that it was measured, what follows was settled by argument.

## What replaced it

**Feeds sleep.** `Interest` works out from a partition's operators which rows can matter: those of its own
shards, for every table that is joined on the sharding column. One desk for each worker hands changes to the
feeds that they touch. A feed's exactness is a span that stays *open* until the desk closes it, so one mark
stands for all of a worker's untouched feeds.

| To combine marks | Why not, or why |
|---|---|
| Take the least mark of each subtree | The merge needs *either* copy of each shard. With a least mark one slow worker holds back every view, and a crash is seen. |
| A tree for each zone, each with one copy of everything | Combines data as well as marks, but only if there are zones, and a slow worker in each stalls all. |
| **One mark for each worker, concatenated on the way up** | About 40 bytes a worker at the top. That is linear in the cluster, but is paid once for all views, and in no more packets. |

**One call for each edge and beat.** Packets cost far more than bytes. A visit takes a subtree's reports up,
and its reply brings editions down. Above eight workers a beat is two entries, and above 32 four, ending at
round positions so that all workers agree. The price is delay: lanes wait for the whole views, so in a large
cluster a write is seen by others some tens of milliseconds later than it could be.

**Mergers are spread over at most eight hosts,** at the top of the tree. Spreading them over all workers
would have each top worker call up to 86 others in each beat.

**A lost report is asked for again,** from a short log at its worker. Before, it cost a snapshot of each feed
in it, which for the subtree of a failed relay is a great many.

**A snapshot is fuzzy.** Each page says after which event it is true, and the merger rolls it forward. A
frozen copy would be simpler to argue about, but the feed would have to keep one for each merger.

**The merge looks partners up** when the other side is a few rows. It is a graph like any other, and every
worker has the stream.

**First pages are ordered.** A gateway that reads a first page of a large view asks for editions of that page
from then on, and orders travel up with the visits. An order carries its own expiry on the log's clock. If
each asking renewed it, two hosts would keep each other's orders alive for ever.

**Reads keep to the lanes' pace.** Lanes wait for the slowest view, but a session that read a quicker one was
carried past them all, and its next read of the slow one waited. The shelf now keeps a few earlier editions.

## Two plans that were linear for each change

`distrusted_domains` compares every row with an average, and `badge_rarity` is a `dense_rank` of all its rows.
Each change to the average paired 800,000 rows again, and each award walked 80,000. Both now work on the
distinct values, and join the rows to the outcome.

## Measured

The large site at scale 5 on eight workers of `--memory 1GiB`, as `weir_views` and `weir_whole_view_bytes` report it.
One run each, on a machine that was busy with other work. Much of the old figure was slices cached by a build.

| | Before | After |
|---|---|---|
| All 43 views, on a worker | 109 to 244 MB | 17 to 26 MB |
| `front_page_tags`, on all workers (it now shares the feeds of `front_page`) | 237 MB | 0.9 MB |
| `most_discussed`; `moderation_log`; `newest_members` | 131; 89; 60 MB | 1.9; 1.0; 0.5 MB |
| `leaders_by_country`; `newest_by_language` | 30; 29 MB | 5.8; 2.2 MB |

Processor time of all workers for a build, both copies and the merges included, and whatever else they did meanwhile:

| | Before | After, two runs |
|---|---|---|
| The most voted, from 635,000 votes | 4.0 s | 1.6 s; 1.2 s |
| The same, joined to 50,000 stories | 4.5 s | 4.3 s; 3.2 s |
| All of 246,000 comments, unreduced | 2.5 s | 4.9 s; 3.0 s |

The last is slower. It used to be one scan into memory for each shard.

In the simulator, 50 workers in three zones exchanged 69 messages a second each for whole views when idle, and 253 when
busy, against 38 and 263 for the stream. Nothing was measured at the full size.

*A bug.* A feed asked its bag for a page of no size, to see whether more lines followed. An item that had cancelled out
between the disk and memory ended that page empty, and the merger lacked the rest. The simulator found it within ten seeds
once bags were made to spill at `--view-memory`.

## Not done

- A feed sends each shard's first rows, though few of those can be among the first of all. A bound that came
  down the tree would cut the lines of a front page by about the number of shards.
- Sums are not added up by relays, since a relay seldom has both copies of a shard below it.
