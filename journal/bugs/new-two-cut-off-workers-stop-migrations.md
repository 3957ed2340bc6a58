# Two workers that were cut off together stopped all migrations

**Status:** fixed

**How it showed.** The first two of five workers lost the other three, but not the voters. No `CREATE INDEX` ended. Nor did it if the first alone had lost all but the second.

**Cause.** The fix of 5.10 marks a worker down only if no other answers it. These answered each other, and the first kept its jobs.

**Fix.** A worker is cut off if it is on the smaller side. Those of that side are marked down in turn, about four seconds apart. Two equal halves stay up, as before.
The first worker does not go by the ring alone.

**Test.** `crates/log/tests/simulation/main.rs`: `workers_that_are_cut_off_from_most_are_marked_down_though_they_reach_each_other`,
`the_first_worker_is_marked_down_if_it_reaches_only_the_next`.

**Cost.** Such workers fail `/ready`. One that is in doubt probes every other once a second, for as long as the split lasts. The first always probes up to eight more.
