# A backup failed if a shard was silent for 3 s

**Status:** fixed

**Found by** `the_largest_schema_is_restored_on_the_smallest_nodes`, once, on an overloaded machine.

**How it showed.** `weir backup` ended with "no replica of a shard is answering", and said that its folder was not a backup.

**Cause.** Its scans have the patience of any read, and it took `57P03` for a lasting error. So did `weir restore`. Why the store was silent is not known.

**Fix.** Both run a step again after `57P03`, up to 60 times (`crates/weir/src/backup/patience.rs`). A backup reads each table under a savepoint, so it keeps its position and the tables that it has finished.

**Cost.** A backup takes some minutes to fail if a shard stays down. Two more round trips for each table.

**Test.** `a_backup_waits_for_a_shard_whose_replicas_are_all_silent` in `crates/weir/tests/backups.rs`.
