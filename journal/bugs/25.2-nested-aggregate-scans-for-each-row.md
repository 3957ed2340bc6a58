# 25.2 Under an aggregate of aggregates, each written row scanned a join

**Status:** fixed in part

**Found by** an independent test of batches.

**How it showed.** A write of 100 rows beneath `count(DISTINCT ...)` over a join made the workers scan the join about 100 times, and reads of the view waited for that.

**Cause.** The outer operator looked up each inner group that the write touched. No index led to those, so each was a scan: first as a light upquery, and then at its owner. All were asked for before any was charged. Looking for a group's next `min` or `max` had no bound at all.

**Fix.** Upqueries begin a few at a time, and [heavy work is paid for](../paying-for-heavy-lookups.md) one piece at a time, until it has cost what the keys above it are worth. Those are then evicted, even while readers wait for them.

**What is left.** Under a view of totals of totals on four workers, 150 writes beside readers still read about 20M rows of a table of 45,000, and on two busy cores some reads took 10 s. No batch passes its budget there.
But each read begins a new short spell of following, which ends before it has cost enough to be given up. `tests/known-bugs/totals_of_totals_are_followed_in_vain.py` shows it.

**Cost.** As for [25.1](25.1-ranking-stuck-after-a-burst.md). Such a view is computed again after most writes, since that is the cheaper way. While its readers compute their own keys, workers do not share that work.

**Test.** `a_write_that_reaches_many_heavy_groups_costs_a_few_computings_of_the_view` in `crates/weir/tests/upkeep/heavy.rs`, and the tests in `funds.rs` and `follow/eviction.rs` of `crates/dataflow/src`.
