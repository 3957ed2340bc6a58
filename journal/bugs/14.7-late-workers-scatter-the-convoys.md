# A short pause scattered a backfill's shared scans

**Status:** partly fixed

**Found by** an independent test of overload. After 3 of 24 workers had been paused for 2.5 s, each row was scanned 10 to 18 times. It is the likely cause of the stall with 200 workers.

**Cause.** A worker that had been left scanned alone, with longer pages, so it overtook its convoy and moved the frontier. All the others were then behind that with no page, and scanned alone too.
Two more causes were found by reading. Failures at a home that had gone down sent workers past the new home, to a replica that shares nothing. And a stand-in kept its pages after the home was back.

**Fix.** A convoy knows where each member is, and its next page is always the first that the last member lacks. So it goes back for latecomers, who share those pages, and whoever is ahead waits.
A worker that is marked down gets no pages until it is up, or the index is complete. A new home starts with no failures, and a former one drops its convoys.

A second convoy for latecomers was the other option. They are left at different keys, so it would have needed the same rule.

| Real processes on one machine | Scans of each row, in successive builds |
|---|---|
| 24 workers of 256 MiB, 3 paused for 2.5 s, five tables of 60,000 rows | 1.6, 1.6, 1.0, 1.0 |
| 200 workers of 128 MiB, 12 paused for 5 s, two such tables | 1.1, 2.7 |

**What remains.** A later independent test paused more workers, for 5 s. With none of 60 paused each row was scanned 1.5 to 2.4 times, with 3 it was 4.6, with 12 about 9, and with 20 it was 15. Every backfill ended, and its rows were right.
The likely cause is that there is no convoy once the index is complete, but that was not traced. The expected failure is `tests/known-bugs/late_workers_scan_alone.py`.
With 200 workers, none paused, and two tables of 300,000 rows, a backfill ended in 56 s at 1.96 scans a row. The run with the full data has not been repeated.

**Cost.** Workers that were on time wait at a shard while a latecomer catches up. A worker still scans alone if it cannot reach the home, if the index is already complete, or if the home has had no room for a page in 2 s while later shards wait for it.

**Test.** `workers_that_are_late_for_a_backfill_share_one_more_scan` in `crates/store/tests/cluster/main.rs`.
