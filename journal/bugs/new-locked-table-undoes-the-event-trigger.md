# Locked table undoes the event trigger

**Status:** open

**Found by** an independent test of the fixes of following.

**How it showed.** On PostgreSQL 18, an upstream's serializable migration that replaces a key can have its `UPDATE` refused while another followed table is locked.

**Cause,** from reading the code. `pg_get_publication_tables` waits for that lock in `publication/trigger.sql`, and the timeout undoes `REPLICA IDENTITY FULL` too. That call is new since 0.2.

**Fix.** None has been tried.

**Test.** None yet. It needs PostgreSQL 18.
