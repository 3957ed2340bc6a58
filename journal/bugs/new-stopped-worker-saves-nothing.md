# A worker that was stopped cleanly could not make up for an old log

**Status:** fixed

**Found by** an independent review of recovery. Two workers were stopped by SIGTERM, and came back with a voter on an old disk. A row that they had held for 2 s was lost.

**Cause.** A store was flushed only every ten seconds or so, and a stop was like a crash. That loses nothing while the log is intact.

**Fix.** After its handover, a worker applies what it has received and flushes. It gives that 2.5 s, since a full disk may never end a flush. One that crashes is still a witness only up to its last flush.

**Cost.** A stop takes one flush longer.

**Test.** `a_worker_that_was_stopped_gives_an_old_log_all_its_writes` in `crates/weir/tests/disks.rs`.
