# K14 Commits that had stopped waiting could pass `--memory`

**Status:** fixed

**Found by** a reading of [the first fix](new-crowd-of-commits-passes-memory.md), which named this as its limit.

**How it showed.** With the log paused, 1,391 commits whose `statement_timeout` ran out all went on at once. A worker of 128 MiB grew from 97 to 121. It now grows to 103.

**Cause.** A commit is never refused, since others may be waiting for it. So once its wait for a place had ended, by a timeout, a cancel or after 30 s, nothing held it back.

**Fix.** Such commits go on one at a time, each when the log has taken another entry (`RunningStatements::pace_late_commit`). While the log stalls, four go on in a second, so that each client still gets its error in the end. They wait for no statement, so they can be in no deadlock.

**Cost.** On a full worker with a stalled log, a commit can answer long after its `statement_timeout`.

**Test.** `nor_do_commits_that_have_stopped_waiting_for_a_place` in `crates/weir/tests/sessions/crowding.rs`.
