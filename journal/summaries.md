# Whole views without their rows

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

## What it costs

- A change to a row that is not cached waits for its fill before the feed moves, and the fill reads all its votes.
- A build makes a lookup for each driving row as well as for each partner, on one thread for each feed.
- Deleting 64 more of a shard's first rows than arrive, or touching more rows at once than memory has room
  for, scans again. Reads that cannot wait are computed from the tables meanwhile.

## What does not fit

A view whose *result* is large, or that has a window on the clock, is still held in full. If a feed or a merger
outgrows the budget of whole views, every worker drops the view for a minute and each read of it is computed
from the tables: right, within memory, and slow. Putting such results on disk would need the exchange's
snapshots to come in pages, and was not done.
