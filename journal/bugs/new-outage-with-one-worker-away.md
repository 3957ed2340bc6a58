# With the voters down, one worker that is down makes all others refuse, whatever their bound

**Status:** open

**How it showed.** A worker of three was killed and marked down, and then the voters were. A connection with `weir.max_staleness` at an hour got `57P03` for every read.

**Cause.** A worker that has lost the log answers only once every member has confirmed that it knows of no later migration. One that is silent might be running one with the voters, on the other side of a partition.

**Fix.** None. [Two promises meet here](../../docs/promises.md#where-two-promises-meet): to serve, either a migration would have to wait out the longest bound whenever a worker is silent, or a read could miss it.

**Test.** Expected to fail: `tests/known-bugs/outage_with_one_worker_away.py`.
