# 3.13 A refresh in the background could run for ever

**Status:** partly fixed. This is the refresh; scanning and planning are other parts of 3.13.

**How it showed.** A reader cached an answer whose cost depends on a row. Once the row had changed, the worker computed for ever, long after the reader had left.

**Cause.** The task that asked for the refresh waited for it without limit, and no cancel reaches that task.

**Fix.** It waits three seconds. A fill ends when nobody waits for it, and each reader that finds the answer aging waits anew. So a refresh lasts only while its answer is read.

**Test.** `crates/weir/tests/sessions/harm.rs`: `a_refresh_in_the_background_ends_when_its_answer_is_no_longer_read`.
