# K8 `weir force-recovery` did not say which writes it gave up

**Status:** fixed

**Found by** a review of the manual. On an old or empty folder the command printed the same line as on an intact one.

**Cause.** The voter did not know what kind of folder it had, and the command asked nothing.

**Fix.** A folder now [shows that it is a copy](../telling-a-copy.md), and `weir status` says so of a voter that waits for another. The command prints that, the position and time of the last write that any
answering voter or worker has, and the silent nodes that may have more (`log/src/voter/stakes.rs`). Whether those do have more, only they know.

**Test.** `forcing_tells_how_far_the_writes_are_kept_and_who_may_have_more` in `crates/log/tests/simulation/rollback.rs`.

**Cost.** The voter reads its whole log before it is forced.
