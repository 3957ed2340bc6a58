# No backup can be made while a table waits for a copy from an upstream that is down

**Status:** open

**Found by** an independent test of the backups of followed tables.

**How it showed.** `weir backup --allow-partial` waits for 10 minutes and fails, so Weir's own tables get no backup during the outage.

**Cause.** `weir_backup` leaves out only tables that have stopped, and the command waits for all others.

**Fix.** None has been tried. The command would have to ask the worker to leave those out too.

**Test.** `tests/known-bugs/backup_waits_for_a_copy_that_cannot_come.py`, which is expected to fail.
