# Late keys, tolls and crews

**Mostly superseded** by [the rule of upkeep](the-rule-of-upkeep.md) and [owners](owners.md). Tolls and crews are gone.

Two problems came from [the full run](on-separate-machines.md#run-5-the-full-run-again): an overload fed itself, and every worker followed every operator. The first is mended. The second is eased, and still far from its goal of 2 µs for a write.

Runs on one machine are single, on 7 cores, beside a load of 80 to 190. **The same work took up to twice as long in one as in another,** so trust the counts.

## Late keys

In the overload, private flows were 22% of a worker's time. We had blamed the bridges of recalled copies, and meant to give those up at their first lookup. **That was a wrong guess:** by their callers, they were 1%.

| Share | Who moved a key | Why load made that more common | Now |
|--:|---|---|---|
| 7% | A home, to its asker's position | A cell had no version inside a batch, and busy followers take long batches. A ranking kept only 64 KB of versions | A cell that cost 1,024 rows has one at every position, in up to 2 MB |
| 14% | The asker of a heavy key, after a recall had failed | It gave up after 200 ms, and the keeper waited only 10 ms for its cells, and often 20 for its operator | Those are 750, 150 and 500 ms. A keeper that stays silent is not asked again |
| 1% | A new cell | Fills are older | A cheap key is never moved by lookups, and no cell is bridged just to replace its equal |

Waiting costs no processor time, and each of those timeouts replaced a wait by work. So the waits for hints and for operators are now eight times a usual lookup, from 20 to 500 ms.

Sixteen workers, 80,000 accounts, and several times the reads that they can serve (`--rate 9000 --reads-per-write 6 --writers 256`). Counts are for a second, on all workers:

| | Followers' lookups | All lookups | Late hints | Heavy keys copied | Reads answered in 10 s |
|---|--:|--:|--:|--:|--:|
| Before | 9,029 | 47,986 | 41 | 41 | 882 |
| These changes, without tolls or crews | 5,153 | 28,934 | 10 | 9 | 3,803 |
| With those | 4,984 | 30,277 | 9 | 8 | 4,662 |

The last two rows also have faster lookups in the store, so the last column overstates the gain.

On twelve real machines, with everything here and other changes too, one worker's followers made 191 lookups a second at 48,000 reads, and no hint was late. Run 4 had 2,311 at 42,000. Private flows went from 20% of the time to under 0.5%.

An undo log of each dear cell's patches was argued. It is smaller for rankings, but larger for counts, and cannot undo a new `max`.

## Tolls and crews

An operator over a join costs as much for one key as for all. [Teams](a-home-for-each-key.md) send a rare view's reads to a few workers, but those then recalled each key from its home, which held it too. Heavy keys went by their shards.
And any first read began to follow an operator, on credit. So all workers followed all operators.

| Option | |
|---|---|
| One worker derives each entry, and sends patches or invalidations | A second stream, which must have reached a position before any read can. Argued, [as before](hints.md). |
| All of an operator's keys are computed by a few workers | Those lack the list that a key starts from, and would do all the cold work. Argued. |
| **A toll:** follow only once keys that came *again* have cost more than following would have | Built. A home holds recalled keys by the same test. |
| **A crew:** a key's first computation stays at its home, and the root of the number of workers keep the heavy keys and the repeated ones | Built. A cell elsewhere is then worth only a recall to its operator. |

| For each write, on all workers | Operators' rows | Followers' lookups | Hints | Following, µs on each worker |
|---|--:|--:|--:|--:|
| 16 workers, 1,000 writes and 800 reads a second: before | 267; 283 | 2.6; 2.3 | 0.80; 0.91 | 54 |
| With tolls, and five keepers for each operator | 212; 245 | 2.7; 3.1 | 0.67; 0.67 | 69 |
| With crews | 213; 204 | 2.5; 2.7 | 0.58; 0.65 | 50 |
| 4 workers, which have no crews, 8,000 writes and 3,200 reads: before | 136 | 2.8 | | 48 |
| With tolls | 95; 91 | 1.0; 1.0 | | 33; 35 |

The rows after each first one also have the changes for late keys. The last of each also mends a waste: a ranking of all groups went on making its lookups after its one cell had gone, as long as its operator had other cells.
At 40 reads a write on four workers, tolls changed nothing: a read took 148 µs with and without.

**Why sixteen workers gained so little.** We had expected the rare views to be the cost. They did move: most joins were live on two to seven workers. But three popular rankings, and the counts beneath them, were two fifths of all rows, and stayed on nearly every worker.
A gateway also rehearses only what it follows, so a crew makes more of its own lookups. And about 10 µs is paid before any operator runs: for taking in hints, probing the filter and starting flows, with four writes to an entry.

A crew leads all the cold heavy keys of its operator. On twelve machines the large rankings stalled no longer than before. A crew is a smaller share of forty.

**Next:** merge the sibling joins of stories and their counts, which each work out the same row, and let gateways rehearse for the crews.

## Creating views

`lanternpost rows --rows creation` creates all views, and then again in another schema, where their indexes exist. With 1,000 accounts on one worker, those took 11.7 and 6.8 s of processor time.
The second reads no rows, so the ratio to the indexes alone, here 2.4, should fall as the data grows. A run with 90,000 accounts was cut short.
