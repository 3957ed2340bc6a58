# Of two backups to one place, the loser deleted or replaced the winner's files

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** In a folder, the slower run failed to make its first file, and tidied up by removing the one that the faster had made. In S3, the older run's manifest replaced the newer one after that had reported success.

**Cause.** Finding a place empty reserved nothing. A run removed every name that it had meant to use. And the manifest was written after a test that there was none. A run that began again also used the same names, so a late `DELETE` in S3 could remove a finished backup's file.

**Fix.** A run first makes the file `unfinished`, which only one can: by an exclusive draft in a folder, and by a conditional write in S3. The manifest is made in the same way. If the reply to such a write is lost, the file is read back. A run removes only files that it has made, uses no name twice, and removes none from a folder that no longer has its claim, as after a job has emptied it.

**Cost.** A few more requests. An S3 server must support `If-None-Match`, and the manifest goes in one request.

**Test.** `a_run_whose_folder_is_emptied_and_used_again_leaves_the_new_backup_alone` in `crates/weir/tests/backups/mishaps.rs`, and `a_run_has_claimed_its_prefix_before_any_of_its_rows_are_there` in `buckets.rs`.
