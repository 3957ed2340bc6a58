# Workers that had been drained and stopped kept a new epoch from changing the schema

**Status:** open

**How it showed.** In seed 100398 of the simulator, at `d60dde2`, four workers were drained and stopped amid restarts of the voters. They were never removed, and 90 s after the faults the cluster was not healthy and could change no schema. Nothing was lost.

**Cause.** A new epoch [waits for half of the members](new-log-forgets-an-excuse.md), and removes none meanwhile. `weir drain` returns when a worker's shards are elsewhere, and the worker stays a member until it has been silent for a while.
So an operator who does as told can stop workers that the epoch needs.

**Fix.** None has been tried yet. `weir drain` could return only once the log has taken the worker off the roll, in an epoch that is not in doubt.
Until then, starting enough of those workers again ends the wait, with empty folders if need be, as `weir status` says. So does an hour.

**Test.** Expected to fail: `tests/known-bugs/drained_workers_hold_up_an_epoch.py`.
