# A restore kept an orphan under a valid foreign key

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** An orphan was written under `DISABLE TRIGGER ALL`. A restore of that table gave no warning, and its foreign key was valid.

**Cause.** `finish_restore` copied the mark that a key has been suspended, so the key was neither tested nor marked as broken.

**Fix.** The restore clears that mark if the key is in force again, and searches for broken rules as it does for a backup of release 0.2. A key with orphans becomes `NOT VALID`, and is named. A key that is still suspended stays so.

**Cost.** Such a backup has its constraints tested twice.

**Test.** `a_restore_names_the_foreign_key_of_an_orphan_and_no_other` in `crates/weir/tests/backups.rs`.
