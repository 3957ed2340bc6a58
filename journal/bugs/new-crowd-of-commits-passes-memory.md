# A thousand commits at once took a small worker past `--memory`

**Status:** fixed

**How it showed.** In an independent audit, 800 clients that read and updated rows took a worker of 128 MiB to 133, for a moment, in 2 of about 40 runs. With the log paused, 1,000 commits took it to 134 to 153 MiB each time.

**Cause.** A commit holds about 60 KiB on no lease until the log answers, and the [bound on running statements](new-crowd-of-statements-passes-memory.md) let all of them pass.

**Fix.** A commit that has changes waits for its turn too, or for a place in the [reserve](new-crowd-stops-other-roles.md). It is never refused: after 30 s, a timeout or a cancel it goes on, since others may be waiting for it. The same commits now peak at 113 MiB.

**Test.** `crates/weir/tests/sessions/crowding.rs`, `commits_that_wait_for_the_log_do_not_outgrow_the_worker`.

**Cost.** On a full worker, a commit can wait 30 s if other written transactions of its role hold their part of the reserve. Commits whose wait has ended are [paced](K14-late-commits-pass-memory.md).
