# A migration that is waiting for open writers is undone if its worker dies

**Status:** open

**How it showed.** A rename was shown as `waiting`, and its worker was killed. The table kept its name. Its client lost the connection, so nobody was told anything false, but a change should go on if any node dies.

**Cause.** The fix of [1.5](1.5-write-lost-across-a-rename.md) has the gateway wait, and declare the change only afterwards. What the log has until then is a notice with no edits.

**Fix.** None has been tried yet. A lone statement's edits could be declared first, and the wait be one of the cluster's jobs.

**Test.** Expected to fail: `tests/known-bugs/waiting_migration_ends_with_its_worker.py`.
