# Slow watchers take a worker past its memory

**Status:** open

**Found by** an independent test of crowds of clients.

**How it showed.** 300 connections watched one answer of 2 MB, and read nothing while it changed five times. A worker of 128 MiB reached 1 GiB.

**Cause.** Read from the code: `postgres/src/notification.rs` writes each payload whole into its connection's output with no lease, where a row would first wait for room.

**Fix.** None has been tried. A notification should wait for room, so that the changes are merged meanwhile.

**Test.** `tests/known-bugs/slow_watchers_pass_memory.py`, which is expected to fail.
