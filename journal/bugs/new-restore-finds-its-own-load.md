# A restore that was run again at once said "the cluster is busy"

**Status:** fixed

**How it showed.** `only_a_whole_backup_is_restored_and_only_into_a_new_cluster` failed now and then on a loaded machine, though it had seen `weir_migrations` empty.

**Cause.** As read from the code, since the failure did not recur in 20 runs: a load is declared only when its worker reads the first rows, which may be after its client has been killed. So an empty
`weir_migrations` did not mean that the interrupted run was over, and the next run refused to begin while that load was being undone.

**Fix.** A restore waits up to 30 s for migrations to end.

**Test.** `crates/weir/tests/backups.rs`: `a_restore_waits_for_the_load_of_an_interrupted_run_to_be_undone`.
