# A new index is filled through the log

**The problem.** An index is sharded by its own first column, so building one moves every row of a table
from the shard of its primary key to some other shard, on three replicas, while those rows are being
written, and while any node may die.

**Option 1: shuffle between shards.** Each source shard sends its rows straight to the replicas of their new
shards. Each row crosses the network three times, and throughput grows with the cluster. But a scanned row
must lose to a later change, so each replica has to remember deletes until the scan ends; each has its own
progress for each source, to be made durable with its data; a replica that is being copied meanwhile has to
join in half way; and every worker talks to every other. This was argued, and never built.

**Option 2, chosen: pages in the log.** A worker scans a page at a position and submits it. The leader already
knows which primary keys were written since, because it checks transactions, so it drops those rows. What is
left is current, and every replica just inserts it. The cursor is in the same entry. An index is then a function
of a prefix of the log like everything else: no tombstones, no recovery code, nothing new in shard copying.
The worker's side is under a hundred lines.

**What it costs.** Every row is fsynced by the voters and sent to *every* worker, not to three. So the rate of
a backfill is that of one stream, whatever the cluster's size. The goal of 100,000 rows/s *per worker core*
cannot be met this way on more than a few workers, and a table of 500M rows takes the better part of an hour
at the idle rate below. If that matters, the bulk of the rows should go by option 1, with the log carrying
only the cursors.

**Measured,** on 3 voters and 3 workers on one machine of 32 cores, shared with other work at a load of 45 to 70.
One run each, so these are rough. Rows had three integers and 32 characters.

Idle, release build, 2M rows, pages of up to 2,048 rows: 7.7 to 12.3 s for an index, or 160,000 to 260,000 rows/s.
One that took 11.6 s cost each worker about 11 s of processor time, and the voters 1 to 2.3 s. (Not measured again with
the smaller pages below.)

Under 500 single-row updates a second in open loop, development build, 500,000 rows:

| Page | Rest after a page | Connections | Backfill | Write p50, before / during | Write p99, before / during |
|---|---|---|---|---|---|
| 2,048 rows | as long as it took | 16 | 4.4 s | 5.7 / 1,561 ms | 18 / 1,752 ms |
| 2,048 rows | as long as it took | 32 | 2.0 s | 2.5 / 18 ms | 12 / 74 ms |
| 512 rows | 8 times as long | 32 | 10.2 s | 2.3 / 4.9 ms | 7.3 / 21 ms |

The first guess was that resting half the time leaves half for writes. It does not: several shards are scanned
at once, and a write waits behind the pages of them all. In the first run the writers fell behind their
schedule; whether from that alone, or from a stall of the machine too, was not established. No write failed in any
run. The last row is what is built, and p99 is still nearly three times normal, against a goal of twice. The
throttle watches only for writes, so a load of reads alone gets no rest beyond the store's priorities.

**A race that was nearly missed.** A unique index is checked for duplicates after its last page. A writer that looked
in the index before some page, and commits after the check, would slip a duplicate past both. So completing a
unique index counts as a change to its table's definition, and such a writer runs again. The first version recorded that
only in the leader's uncommitted entries, and so forgot it within milliseconds. No test failed. It came out
because a test *passed* that should by then have met a conflict.
