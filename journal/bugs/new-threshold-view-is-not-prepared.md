# The groups past a threshold were neither kept nor prepared

**Status:** fixed

**Found by** a look at why `domain_promoters` stalled connections on many machines.

**How it showed.** No key of a view with `HAVING count(*) > 1` was computed by its `CREATE`, or after its order was learned. Each large key's first read waited for it. A read with no order computed its key at every miss.

**Cause.** The threshold became a bound on a scan of the groups by their counts. A scan with bounds was never prepared. With no order it also began at the least count, so the kept head had no group that passed, and the rest was a page that nobody keeps.

**Fix.** Such a scan begins at the end that passes (`planner/access.rs`). A scan is prepared unless its bounds begin after its head (`planner/keys_read.rs`).

**Cost.** `CREATE` of such a view now waits for its heavy keys, as for any other. Its rows come in another order if the read gives none.

**Test.** `the_groups_that_pass_a_threshold_are_prepared_and_kept` in `crates/weir/tests/heavy_keys.rs`.
