# One seed of the simulator did not end its last reading in time

**Status:** no longer shows. Its seed has passed since locks replaced the carrying of transactions over migrations, and the simulator's clients changed with them. So it may only have moved to another seed.

**How it showed.** Of seeds 100000 to 100999 at `d60dde2`, 998 passed. One of the others is [another bug](new-drained-workers-hold-up-an-epoch.md). In seed 100903 the cluster became healthy and served,
but the last reading of all rounds through every worker was not over after 90 s. So its last checks were never made.

**Cause.** The checker sends a round's 36 queries to a worker at once, and wants all answered within 5 s. If any is not, it hangs up and sends all 36 again.
In that seed they take about 5 s together. Of 409 tries, 278 ran into that timeout and 111 into the 1 s of a client that hangs up early, and neither group got past its first round.

Nothing in the cluster was stuck, and no query got an error. The slowest took 2 s, and most about 0.1 s. That seed has no memory for views, pages of one row and up to 12 ms between nodes, so a join that scans a table takes dozens of round trips.

**Fix.** None. It takes fewer round trips for such a join.

The checker was changed to take up a try at the first query that had no answer. The seed then passed all its checks, with over 80 of its 90 s used. That was undone, since it was less strict:
it gave each query the time that all 36 had, and it passed a worker that stops answering part of the way through every long pipeline.
`a_worker_that_stalls_in_every_long_pipeline_fails_its_survey`, in `tools/checker/src/workload/tests.rs`, keeps the checker strict.
