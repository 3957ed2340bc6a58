# K14 Commits that had stopped waiting could pass `--memory`

**Status:** fixed

**Found by** a reading of [the first fix](new-crowd-of-commits-passes-memory.md), which named this as its limit.

**How it showed.** With the log paused, 1,391 commits whose `statement_timeout` ran out all went on at once. A worker of 128 MiB grew from 97 to 121. It now grows to 103.

**Cause.** A commit is never refused, since others may be waiting for it. So once its wait for a place had ended, by a timeout, a cancel or after 30 s, nothing held it back.

**Fix.** Such commits go on one at a time, each when the log has taken another entry (`RunningStatements::pace_late_commit`). While the log stalls, four go on in a second, so that each client still gets its error in the end. They wait for no statement, so they can be in no deadlock.

**Cost.** On a full worker with a stalled log, a commit can answer long after its `statement_timeout`.

**Test.** `nor_do_commits_that_have_stopped_waiting_for_a_place` in `crates/weir/tests/sessions/crowding.rs`.

## The test failed again, for another reason

Its worker came to peak at 126 to 133 MiB. We suspected the code's pages and the waiting commits, which was **wrong:** files took a steady 32 MiB, and the commits added 6. Most of the growth came before any commit, as the 1,300 transactions opened.

A trace of allocations showed that each kept the tree and the plan of its `UPDATE`, about 20 KiB, in case a later DDL had to repeat it (`session/src/transaction/replay.rs`). That was on a lease, but its estimate fitted in the first 16 KiB, which are free.
Now it keeps the text, and parses that again if it must. Only a statement that was part of another, such as a `PREPARE`, keeps its tree.

| Peak in MiB, three runs each on a busy machine | Before | After |
|---|---|---|
| `plain` | 129, 130, 126 | 105, 105, 105 |
| An earlier release build | 121, 123, 122 | Not measured |

What else a small open transaction holds, about 10 KiB, is still on no lease. Only the limit on connections bounds it. Charging the trees in full was not built: they would have taken the room of statements that need it.
