# Segments before cells, and what is left of a read's cost

## Large entries

**The problem,** which was [found by reading](patching-segments.md#what-stands-in-the-way). A reader could take the segments through 256 rows. A larger entry waited for the store's task, which also waits for the disk.
The cells went on meanwhile, so flows and fills at the new position sent every lookup to a replica. And a replica answered nothing, even from memory, until its disk had the position.

| Option | |
|---|---|
| A task of their own, which takes an entry in slices | A load or a drop could then begin in the middle of an entry. The stream waits for one reader only, so a second could meet a gap and lose all segments. And the cells could still be first. Not built |
| **Whoever needs a position takes the segments there** (`Segments::reach`) | Chosen. The cells' follower does so before each batch, and a replica does for a lookup that is ahead of its disk. A large entry goes to the blocking pool whole, as before. The store's task still takes every entry, so no gap is new |

The cells wait for 100 ms at most, so that reads which need no segment go on through a bulk write. The price is that an entry's edits and its flows run in turn, where they could overlap.

One worker had 4,000 reads a second of a view, and 20 updates of 400 rows. In three runs of 12 s each, 9, 10 and 45 lookups passed a resident segment by. Now none does. **So the loss was small at that rate,** and the gain at 25,000 writes a second is argued.

We also overloaded eight cold workers with one write for each read, in development builds. There 0.30 lookups a read passed segments by before, and 0.45 after, at 3,100 and 5,000 reads a second. Those were single runs, with half of the segments still loading.
We did not find which lookups those were. Operators that lag behind a segment's first position are one suspect, and the 100 ms another.

## The profile of real machines

These are 7,700 samples of two workers at their peaks, at 10M accounts, with no link-time optimization.

| | Share | |
|---|--:|---|
| Lending resident rows | 10% | 2.5 µs a lookup. Most samples are at a load of a page, a symbol or an edit that missed the cache |
| Upqueries by the operators | 6% | |
| Answering lookups, from memory and files | 6% | |
| Keys in place | 5% | |
| Streaming answers that are too large to cache | 3.6% | |
| Atomic instructions, wherever they are | 6.5% | No site has over 0.6% |
| Looking up `log_min_duration_statement` for each read that waited | 0.4% | Now done only if the catalog has changed, or the wait reaches the last threshold |

A profile of four workers beside release 0.4's showed no new function among the 70 costliest, down to 0.2%.

| Not kept, or not built | |
|---|---|
| Prefetching a lone key's page, its symbols' count and the last edit | `lookups_and_edits` gave 1.02 and 0.99 µs for a row, against 1.48 and 1.01. That is within the noise |
| Fetching what a key in place lacks, and following its recipe again | The operators' own work is under 5%, and much of it is for long keys. So it would gain about 1% (argued), and would fetch whole rows where a replica now sends a count |
| One table of symbols for all shards of an index | Symbols are 1.2%. Homes would have to agree on them |
