# K8 `weir force-recovery` did not say which writes it gave up

**Status:** fixed

**Found by** a review of the manual. On an old or empty folder the command printed the same line as on an intact one.

**Cause.** The voter did not know what kind of folder it had, and the command asked nothing.

**Fix.** A folder now [shows that it is a copy](../telling-a-copy.md), and `weir status` says so of a voter that waits for another. The command prints that, the position and time of the last write that it
keeps, and the silent nodes that may have more (`log/src/voter/stakes.rs`). Whether those do have more, only they know.

At first it named the furthest worker's position. An independent test showed that the log goes on from an earlier one if that worker lacks a shard. Both now choose by one function,
and a voter that could keep less than it has said waits to be forced again.

**Test.** `forcing_tells_how_far_the_writes_are_kept_and_who_may_have_more` in `crates/log/tests/simulation/rollback.rs`, and `a_forced_log_keeps_no_less_than_the_operator_is_told` in `crates/log/src/voter/heads.rs`.

**Cost.** The voter reads its whole log before it is forced.
