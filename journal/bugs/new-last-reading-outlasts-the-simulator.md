# One seed of the simulator did not end its last reading in time

**Status:** fixed, in the checker

**How it showed.** Of seeds 100000 to 100999 at `d60dde2`, 998 passed. One of the others is [another bug](new-drained-workers-hold-up-an-epoch.md). In seed 100903 the cluster became healthy and served,
but the last reading of all rounds through every worker was not over after 90 s. So its last checks were never made.

**Cause.** The checker was wrong. It sent a round's 36 queries to a worker at once, and each had 5 s from then, though it waited behind all the others. If any timed out, it hung up and sent all 36 again.
In that seed they take about 5 s together. Of 409 tries, 278 ran into that timeout and 111 into the 1 s of a client that hangs up early, and neither group got past its first round.

Nothing in the cluster was stuck, and no query got an error. The slowest took 2 s, and most about 0.1 s. That seed has no memory for views, pages of one row and up to 12 ms between nodes, so a join that scans a table takes dozens of round trips.

**Fix.** A try that runs out of time is taken up at the first query that had no answer (`survey` in `tools/checker/src/workload.rs`). Every worker must still answer every query within 5 s, any other failure starts
the round over, and the limits of 90 s and 120 s are as they were. It is no longer demanded that all 36 fit in one timeout, which nothing promises.

**Test.** `tools/checker/src/workload/tests.rs`: `a_survey_may_outlast_the_timeout_but_none_of_its_queries_may`, `a_survey_starts_over_if_its_connection_is_lost`.

**What is left.** The seed passes all its checks, but its last reading takes over 80 of the 90 s. Any change to the system could tip that, so it is not among the failed seeds that `make test` runs.
