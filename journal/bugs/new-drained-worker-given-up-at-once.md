# A drained worker lost its sessions' locks after a short pause

**Status:** fixed

**Found by** an independent test of clients. After 4 s a migration had passed its open writer, its temporary tables were gone, and its sessions could not be terminated.

**Cause.** An empty, draining member was removed as soon as it was silent, and came back under another id.

**Fix.** It reports whether it has sessions. If so, and unless it said that it was stopping, it is removed only after `weir.give_up_after`. Its silence does not make the cluster unhealthy.

**Cost.** A field of the report, in format 3. A drained worker that is killed while it has clients stays listed for that long. A leader that is elected during the pause has no report, and still removes it.

**Test.** `a_drained_worker_with_sessions_is_waited_for_like_any_other` in `crates/cluster/tests/controller/main.rs`.
