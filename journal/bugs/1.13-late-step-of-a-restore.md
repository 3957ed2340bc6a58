# 1.13 A late or second step of a restore emptied the tables, and it still said "Restored"

**Status:** fixed

**How it showed.** A restore hung on a paused worker, and was run again through another. When the first worker woke it ran the `TRUNCATE`
in its socket, and every table was empty. Two overlapping runs, or `--url`s of two clusters, lost rows likewise and exited with 0.

**Cause.** The steps were plain statements, tied to no run.

**Fix.** A run has a random number and an empty table of that name, its fencing token. The next run drops that table, and so does the finish. The `TRUNCATE` names
it, each `COPY`'s transaction reads it, and `setval` and `ALTER SYSTEM` carry it as a read. So the log refuses any of them once it is gone. The two calls name the run that they expect.

**Test.** `crates/weir/tests/backups.rs`: `a_late_step_of_an_earlier_run_leaves_a_restored_cluster_alone`, `of_two_runs_that_overlap_only_the_later_goes_on`,
`a_restore_loads_nothing_into_another_cluster`.

**Cost.** The two calls take more arguments, so the command and the cluster must be of one release. Each part takes two more round trips.
