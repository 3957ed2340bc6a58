# 5.14 A leader that could not read its log hid it

**Status:** fixed

**How it showed.** With one segment of the leader's unreadable, restarted workers were told for ever that there were no entries.

**Cause.** Every failed read was taken for a race with truncation.

**Fix.** Unless the entries have really been dropped, the voter stops, as at any other failure of its disk. The workers turn to the next leader.

**Test.** `crates/log/src/voter/tests.rs`, `a_log_that_cannot_be_read_is_not_passed_off_as_empty`.
