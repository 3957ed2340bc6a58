# One odd table made a whole backup unrestorable

**Status:** fixed

**Found by** an independent test of the operator's tools. A table with no columns, or a column of records or of `regtype`, was backed up and passed `--check`, and then failed the restore.

**Cause.** `COPY FROM` could not read all that `COPY TO` wrote, and `--check` only compared checksums.

**Fix.** An empty line is a row with no columns. A restore reads records, and the names that 0.2 wrote for users' types; new backups have their oids. A new column of records is refused, since no dump could declare it.
`--check` gives the restore's statements to the binder on an empty catalog, and each row to `COPY`'s decoder (`weir/src/backup/check.rs`). A backup does the same before it writes its manifest.

**Cost.** A backup and a restore each decode every row once more, on one thread of the client.

**Test.** `the_tables_that_release_0_2_could_not_restore_are_restored_from_its_backup` and `a_check_reads_the_rows_and_the_schema_and_not_only_their_checksums` in `crates/weir/tests/backups.rs`.
