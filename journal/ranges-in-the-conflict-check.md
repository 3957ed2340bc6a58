# A range conflicts only with writes into it

**Problem.** The leader knows writes as hashes of their keys' prefixes, and a hash has no order. So a read of `id BETWEEN 10 AND 11` was recorded as
a read of the table. A hundred clients that updated disjoint ranges made 40 writes a second instead of 3,000. The leader also forgets hashes after a minute,
so an older transaction failed for any write to its tables.

**Options for ranges.** Only the last was built. The others were argued.

1. *An ordered map of written keys, in place of the hashes.* Exact, but every write would pay for a tree on the one thread that cannot be scaled, whether or not anybody read a range.
2. *Hashes of buckets of values.* Every write pays again, and no one width suits ids, times and text.
3. *Readers register their ranges.* That is a round trip before each read, and state that an election loses.
4. *Keep the latest entries, and search them when asked.* An entry's changes are encoded already, so keeping them costs a reference count for each table in it.

A range is first checked as its whole key or table. Only if that conflicts does the leader sort the rows of each entry since the snapshot by the index, once for all readers.
One commit may take 32,768 steps, each a row sorted or an entry searched. The rows take about a forty-fifth of a voter's memory. Past either bound, and for entries
from before an election, the coarse answer stands.

A scan under a `LIMIT` records its range only as far as the last row that it gave. So a reader of a queue's head does not conflict with inserts at its tail.

**Options for long transactions.** Keeping hashes for longer only moves the limit: a voter of 128 MiB has room for about 270,000. Validating every few seconds does not cover a row
that is first read late. But the stores keep a pinned snapshot for an hour. So a gateway whose commit is over 5 s old reads the same keys and ranges at the snapshot and at the head.
For each table in which they are equal, the leader checks from the head on. The comparison may take 2 s and 65,536 reads.

**A wrong guess.** Conflicts were not the whole cost. Without them, updates of two-row ranges still made 90 a second, against 1,040 by `IN`, and a plain `SELECT` of such a range was about as slow.
Rows are dealt to shards by a hash, so each range asked all 32 shards. A transaction now looks up a range of integers by its keys if those are no more than the shards.

**Measured.** Three voters and three workers of two threads on loopback, and `pgbench` with prepared statements. The machine's 32 cores were shared and overloaded (load 70 to 85). There were 32 clients, and three runs of 2 s.
The old code was a release build and the new a development build, so compare within a row.

| Updates a second | `IN` of two ids | A range of 2 ids | A range of 50 ids |
|---|---|---|---|
| Before | 1,429; 1,026; 1,652 | 24; 17; 37 | 17; 22; 51 |
| After | 639; 738; 1,054 | 682; 705; 725 | 216; 259; 301 |

The last column is what the leader's search gains alone. The middle one is what the lookup by keys gains.

**Left.** A filter that no index serves still reads its whole table. If one row that an old transaction read has really changed, even one that the leader could redo, none of its reads of that table is confirmed.
