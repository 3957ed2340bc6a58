# `NOWAIT` waits after a migration has lost a deadlock

**Status:** open

**Found by** an independent test of the fixes of locks.

**How it showed.** A block with `LOCK u; ALTER TABLE t` got `40P01`. In the session's next block, `LOCK u NOWAIT` waited for a holder of `t`. A block that only read `u` held it exclusively.

**Cause.** `lock_relations` calls `retake_lost_locks` whatever `nowait` is, and takes any statement that names one of the tables for a retry.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/nowait_waits_after_a_lost_migration.py`, which is expected to fail.
