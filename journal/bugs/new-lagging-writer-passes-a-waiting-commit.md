# A write from a worker that lags defeated a commit that was waiting for a migration

**Status:** fixed

**How it showed.** `a_commit_that_waits_for_a_constraint_loses_to_no_later_write` hung once on a busy machine. With the later write's worker paused for a moment, the waiting `COMMIT` got `40001` every time.

**Cause.** A reservation holds up no submission that is older than itself, and a submission's age is the position that its worker had reached. So a lagging worker's write seemed older.

**Fix.** The reservation of a waiting commit holds up writes of any age. That cannot starve them, since the commit stops waiting as soon as it has held one up.
It stays such a reservation if the commit then needs more than one try.

**Test.** `crates/log/src/conflict/tests.rs`: `a_waiting_commit_also_keeps_its_reads_from_a_worker_that_lags`.

**Cost.** None.
