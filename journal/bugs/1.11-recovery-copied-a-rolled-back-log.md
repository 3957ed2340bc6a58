# 1.11 Recovery cut an intact log to match a peer that was rolled back meanwhile

**Status:** fixed

**How it showed.** A restarting voter chose the best log by a survey. Its owner came back on an old disk before the copy, and acknowledged rows were lost with one old disk of three.

**Cause.** The copy believed any reply, and took back even entries that matched.

**Fix.** Each request names the end of the log that was surveyed, and is answered only by a log that still has it. Entries are taken back only from the first that differs.

**Test.** `crates/log/tests/simulation/rollback.rs`, `recovery_copies_nothing_from_a_log_that_has_gone_back_since_the_survey`.

**Cost.** The protocol has changed.
