# A resumed `weir migrate` skipped its last queries, and exited with 0

**Status:** fixed

**Found by** an independent test of release 0.3.

**How it showed.** The queries needed a temporary table of the first run. One of them drew from a sequence through a function, and that draw was never made.

**Cause.** Reads leave no row in the history, so a file that had finished looked the same as one that had stopped before its last queries. To let the first pass, the queries were tried as read-only, and one that failed was taken for a read.

**Fix.** A run that reaches the end adds a fingerprint of those queries to its last row, and a file without that is refused. Trying the queries cannot decide it: without the temporary table they may find an empty real one, and draw nothing. To refuse every such file would break deployments that run all their files each time.
A file with no visible change, whose `set_config` drew from a sequence, went on without that setting. It now takes the same test.

**Test.** `migrate_skips_the_last_queries_of_a_file_only_if_they_have_run` in `crates/weir/tests/files.rs`.
