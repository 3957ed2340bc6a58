# A backup that left a table out reported success

**Status:** fixed

**Found by** a review of the promises. A followed table that had stopped was left out with a warning, which no scheduled job reads.

**Cause.** The exit code did not say.

**Fix.** The backup is still written, and the command exits with 1 unless it was given `--allow-partial`.

**Cost.** A script that relied on the success needs the flag.

**Test.** `a_backup_leaves_out_a_table_that_has_stopped` in `crates/weir/tests/upstream/rows.rs`.
