# 4.8 A build stopped all writes of its table for over ten seconds

**Status:** fixed

**How it showed.** While reports ran on another table, `CREATE MATERIALIZED VIEW` of a `max` held every insert for 10 to 13 s.

**Cause.** Priority inversion. A correction that kept losing took precedence for twice its last run, and was then made again at the lowest priority, with rests.

**Fix.** A correction that has lost is made again at a write's priority, and only such a run counts towards its precedence. If that takes over 250 ms, the batch is halved before anyone is asked to wait.

**Test.** `crates/weir/tests/migrations/stored.rs`: `a_build_whose_batch_goes_by_more_rows_than_fit_makes_it_smaller` covers the halving. The priority shows only under real load, and has no deterministic test.

**Cost.** On a busy table, part of a build's lookups no longer give way to clients.
