# A panic in the executor stopped its node

**Status:** fixed

**Found by** reading what [12.1](12.1-circular-view-kills-every-worker.md)'s fix left out.

**How it showed.** No statement was known to do it. But a plan that named a missing column, as in [12.3](12.3-check-outlives-its-column.md), would have killed each worker that a client retried it on.

**Cause.** Panics were contained only while a statement was bound and planned, and in functions and casts.

**Fix.** Cursors and the expressions of writes run in slices, which only read shared state. A panic in a slice fails its statement or migration with `XX000`, and so does one anywhere else in the executor's part of a write.
One in the code of a cache or of the store still stops the node, since that is a broken invariant of shared state.

**Test.** `crates/exec/tests/exec/panics.rs`.
