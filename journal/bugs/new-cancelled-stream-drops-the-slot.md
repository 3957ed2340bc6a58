# A stream that was cancelled twice cost its slot, and all tables were copied again

**Status:** fixed

**Found by** an independent test of following. It came with the fix of 13.15.

**Cause.** Weir took `57014` for a sign that the slot could not be decoded (`upstream/src/apply/feed.rs`).

**Fix.** A cancelled stream is started again, like one whose connection has broken.

**Test.** `crates/weir/tests/upstream/failures.rs`: `a_stream_that_is_cancelled_again_and_again_keeps_its_slot`.
