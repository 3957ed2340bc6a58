# A view's heavy keys are not prepared if its worker lags

**Status:** open

**Found by** an independent test of migrations.

**How it showed.** The client's worker was paused while a view's backfill ended. `CREATE MATERIALIZED VIEW` then returned with no notice, and no key had been computed.

**Cause.** Read from the code: `await_outcome` gives the position at which the worker saw that the migration was over, which may be after its publication. `prepare_all` looks for new views only between that position and the one before.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/lagging_worker_prepares_no_keys.py`, which is expected to fail.
