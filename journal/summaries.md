# Whole views without their rows

**Superseded** by [pulling answers](pulling-answers.md) and [partial state](partial-state.md). `3a4b18c` has this design.

## The problem

A partition of the front page held every story of its shards with its vote count, to show 25: 53 MB on each
of three workers for 50,000 stories, in no budget. A table larger than memory could not have a front page.

## Options

Only the last was built; the rest were weighed by argument.

| Option | Why not, or why |
|---|---|
| Page the operators' maps out to disk | Every operator would wait for a disk in mid-round, and it writes a second copy of tables that are on that disk already. |
| Keep each row's contribution on disk, and compute it afresh after a change | Still a record for each row, rewritten by each vote. |
| Cut a shard into ranges, and compute a range again when it changes | A vote costs a range. Small ranges are the row-by-row state again. |
| **Keep the reduced rows only, and learn what a row contributed by filling it *before* the change** | The store can be read at the graph's own position, so the old contribution need not be kept anywhere. |

The observation that makes it small: a partition was already right for *any* division of the driving table
by its sharding column, so it is right for one value of that column. Rekeying one leaf turns it into an
ordinary keyed flow, and no operator changed. Building is the same fill, along a scan.

What is left is finding the rows that a change touches. A vote has its story's key. An author does not, so
for such partners a set of (partner, row) pairs is kept, in a scratch database on the local disk. An index on
the joining column would serve for one hop, but not for two, and would cost every writer.

## Measured

Lanternpost with 50,000 stories, on three workers: whole views now report 3.5 MB on a worker, caches included,
at `--memory 128MiB`. `tests/memory.rs` keeps a front page with authors' names over 300 MB of stories, on
one worker, through votes, renames and a delete; the process peaked at 109 MiB.

`tests/dataflow/summaries.rs` compares summaries of random partitions with the same partitions held in full,
under random writes, scans, trimming and lost links. Three deliberate bugs (links never updated, a frontier
that excludes its own key, a prefix that is never short) fail it at seeds 5, 2 and 4.

The first frontier was the store's own cursor. That is wrong: a row inserted between the last one returned
and the cursor is neither scanned nor maintained. A scan now resumes after the last key that it took in.

## More kinds of partition

At first only a partition that ended in one sum or one top-k was summarised. Three more kinds held a table's
worth of rows, and are now slices too.

- **The first rows of each group** keep a short prefix for each.
- **A window on the clock** keeps a timeline of (value, slice) pairs. Time touches the slices that the bound sweeps over.
- **No reduction at all:** rows pass through. Such a summary cannot take back what it has shown, so where another
  would scan a shard again, its feed ends and a new one is built.

A scan used to bring only the slices' keys, and each was then looked up. It now brings the driving rows. If
nothing is joined to them they are added up without a graph, and otherwise they fill the driving leaf.

## What it costs

- A change to a row that is not cached waits for its fill before the feed moves, and the fill reads all its votes.
- A build makes a lookup for each partner, on one thread for each feed.
- Deleting 64 more of a shard's first rows than arrive, or touching more rows at once than memory has room
  for, scans again. Reads that cannot wait are computed from the tables meanwhile.

That last limit is a cliff. On a worker of 128 MiB, renaming an author of 3,000 stories needed about half of what the pool had free,
and the test of it began to fail, five times in five, when a little less was. A run of changes is now sure of a sixth of the whole views' memory,
not an eighth. That only moves the cliff. Taking a partner's slices a batch at a time would remove it, and was not built.

## Large results

Everything that grows with a result is a *bag* of encoded rows: what a feed has told, what an exchange has merged
and owes, and the result itself. A bag is the sum of counts on the scratch disk and changes in memory, so adding
never reads, and the two copies' lines mostly cancel before they reach the disk.

A result starts in a graph, where a page after a cursor is found by bisection in either direction. Once it is
large it moves to a bag, sorted by key and then in the reader's order. There a forward page seeks, and a first page
in any order is kept as a prefix; any other page reads all the rows of its key.

At first that was only done for a merge that treats each row by itself. A `GROUP BY` with a great many groups outgrew both the
feeds and the merge, and was computed on each read.

| For many groups (argued; only the last was built) | |
|---|---|
| Make an index on the group, so that each is whole in a shard | The compiler cannot know that there will be many. For a few groups it is three needless copies of the table, in a few hot shards. |
| Keep each feed's groups on its disk | With a thousand shards, few rows of a group share one. It would read the disk for each row, to spare hardly a line. |
| **Stop grouping in the feed, and group on the merger's disk** | A partial sum is right for any division, so also for slices. Such a feed is one more summary with no reduction. |

A feed that takes a quarter of the whole views' memory starts again in that way. The two copies of a shard need not agree on it,
because the exchange only ever pays the difference. The merge then runs as a `Pipeline`: a group is one item of a bag, and a top-k
is a sorted bag whose first rows are read before and after a change. Each branch of a union is now a partition of its own, and so
a summary. `tests/memory.rs` keeps 100,000 groups with 256-byte names, and the first two of them, on a worker that peaked at 102 MiB.

A merge that joins or numbers a great many rows is still held in memory ([the list](../docs/sql.md)). If it outgrows the budget, every
worker drops the view for a minute and each read of it is computed from the tables.

A result is kept whole by each of its two mergers. Dividing its keys among the hosts would gain a factor of four at
most, and leaving it at the feeds would have each read ask every worker. Neither was built.
