# False constraints survived the upgrade, and their backups did not restore

**Status:** fixed

**Found by** a review of the fixes of 10.5 and 11.4.

**How it showed.** A unique key over duplicates was still valid, so a join by it missed a row. A `DELETE` still took an index's failed expression for NULL. `weir restore` failed on such rows, and on orphans.

**Cause.** Those fixes stopped new bad rows, and nothing looked for old ones.

**Fix.** [Each constraint is tested, and marked if it is false](../mending-what-0.2-stored.md#constraints). The planner does not trust a marked one, a restore does not impose it on old rows, and `weir status` names it until `VALIDATE CONSTRAINT` or `REINDEX` succeeds.

**Test.** `crates/weir/tests/releases/0.2-faults` has a folder and a backup in which the binary of 0.2 met those bugs. `crates/weir/tests/upgrades/folders.rs` opens the one, and `crates/weir/tests/backups.rs` restores the other.

**Cost.** More scans after the upgrade, and in the restore of an old backup. Four fields in format 3.
