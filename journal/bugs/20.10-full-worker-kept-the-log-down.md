# One worker with a full disk kept the log down after a reboot

**Status:** fixed

**Found by** an independent test of the voters.

**How it showed.** Another program had filled one worker's disk, and every node lost power. No leader was elected, and `weir status` called that worker silent.

**Cause.** To open a store takes a little room, and the worker waited for that before it spoke. Voters that have rebooted wait for every worker.

**Fix.** It reads its store's records without writing, and speaks for the store: it tells the voters how far that has come, and gives them its copy of the log (`store/src/standby.rs`). The leader hears that it is down and full. Once there is room it starts over. A store also [holds the room to open it](new-full-store-never-opened.md), so this is seldom needed.

**Cost.** None.

**Test.** `a_worker_that_is_too_full_to_open_its_store_does_not_keep_the_log_down` in `crates/weir/tests/disks.rs`.
