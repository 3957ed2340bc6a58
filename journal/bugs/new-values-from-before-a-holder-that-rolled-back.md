# A statement kept an id or a time from before its wait, if the row's holder rolled back

**Status:** fixed

**Found by** reading the fix of [19.4](19.4-ids-drawn-before-the-lock.md).

**How it showed.** `INSERT ... SELECT ... FOR UPDATE` waited for a row. Another session inserted an event, the holder rolled back, and the waiter's id and `clock_timestamp()` came before that event's.

**Cause.** A statement runs first and locks afterwards. It was run again only if a holder had committed since its snapshot, and a rollback leaves no trace in the log.

**Fix.** The leader numbers the releases that come with no commit, and a grant has the number of the last that concerned its locks (`commit/src/locks/handovers.rs`). The statement is run again if that is later than a grant which it had before it began.

| Other option | Why not |
|---|---|
| Always run it again | Every second id would be skipped |
| Run it again if it has waited | A holder can come and go between the draw and the request |
| Compare the release's position with the snapshot | A holder that had gone before the statement began would cost an id |

**Cost.** A statement that both locks a row and then draws takes one more round trip to the leader. A rollback notes each of its locks there, in a table of 512 KiB. It begins with format 5.

**Test.** `a_statement_takes_its_values_after_a_holder_that_rolls_back` in `crates/weir/tests/sessions/shortcuts.rs`.
