# One seed of the simulator did not end its last reading in time

**Status:** open

**How it showed.** Of seeds 100000 to 100999 at `d60dde2`, 998 passed. One of the others is [another bug](new-drained-workers-hold-up-an-epoch.md). In seed 100903 the cluster became healthy and served,
but the last reading of all rounds through every worker was not over after 90 s. So its last checks were never made.

**Cause.** It is not known for sure. Statements were still being answered at the end, so it seems slow and not stuck. That seed has twelve workers or more, no memory for views, and pages of one row with up to 12 ms between nodes.

**Fix.** None has been tried yet.

**Test.** Expected to fail: `tests/known-bugs/last_reading_outlasts_the_simulator.py`, which runs that seed.
