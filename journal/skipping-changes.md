# A change of no use is skipped by the digests of its columns

**Partly superseded** by [pulling answers](pulling-answers.md). The digests remain, and tripwires and links are gone.

**Problem.** Every worker gets every change. At 250,000 a second, a quarter of a core is 1 µs for each. Reading the
consumers showed where it went: the stream allocated every row; the store built a key for each index only to learn its
shard; each lane did so again, and searched a B-tree of tripwires; and each whole view unpacked every row of its tables
twice for each leaf, and searched its links on disk, before it looked at the shard.

**What was built.** An entry's changes stay encoded, a table's side by side (`plan/changes.rs`). A column's digests, the
hashes that decide shards, are computed when first asked for and shared by all consumers. The store and the summaries test
a bit for the shard. Routes are keyed by a mix of digests. Tripwires and links have a Bloom filter in front. A row is
decoded only when one of these says yes.

**Argued, not built.** Decoding into slices of the entry saves the allocations but leaves 72 bytes a change in the window,
six times a vote's size. Having the leader send the digests saves about 25 ns a column, and adds bytes to every link.

**Measured.** `lanternpost rows --rows stream` inserts votes on all stories alike, and reads the processor time of workers
that are no gateway.

These are single runs with 14 views, all workers on 15 cores of a busy machine, which could not reach the rates asked for.
"After" also has the rewritten exchange of whole views.

| Cores of the median follower, at changes/s | Before | After |
|---|---|---|
| 40 workers | 0.043 at 4,000; 0.103 at 20,000; 0.147 at 39,000 | 0.041 at 4,000; 0.071 at 20,000; 0.130 at 51,000 |
| 100 workers | 0.026 at 2,000; 0.060 at 10,000; 0.071 at 21,000 | 0.018 at 2,000; 0.044 at 10,000; 0.053 at 33,000 |

Between the last two points, a change cost 1.9 µs at 40 workers and 0.4 µs at 100, its own shards' work included. The second
would make 0.14 cores at 250,000 a second. But a starved worker takes larger batches, which flatters it, and **that rate has
not been run**.

**What is left.** Each whole view still probes once for each row of a table that it reads, so that part grows with the
views. And a change that is of use is dear: with 12 workers and 300 views, before the exchange was rewritten, a follower took
0.16 cores at 5,000 votes a second and 0.45 at 25,000, nearly all in the whole views' own shards.
