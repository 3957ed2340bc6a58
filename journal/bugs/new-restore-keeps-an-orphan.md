# A restore keeps an orphan under a valid foreign key

**Status:** open

**Found by** an independent test of the operator's tools.

**How it showed.** An orphan was written under `DISABLE TRIGGER ALL`. A restore of that table gave no warning, and its foreign key was valid.

**Cause.** Read from the code: `finish_restore` copies `ForeignKey::has_skipped`, so the key is neither tested nor marked as broken.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/restore_keeps_an_orphan.py`, which is expected to fail.
