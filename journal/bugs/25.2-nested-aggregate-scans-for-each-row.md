# Under an aggregate of aggregates, each written row scans a join

**Status:** open

**Found by** an independent test of batches.

**How it showed.** A write of 100 rows beneath `count(DISTINCT ...)` over a join made the workers scan the join about 100 times, and reads of the view waited for that.

**Cause.** The outer operator looks up each inner group that the write touched. No index leads to those, so each is a scan, and all are asked for before any is charged.

**Fix.** As for [25.1](25.1-ranking-stuck-after-a-burst.md).

**Test.** None.
