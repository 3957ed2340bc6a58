# A restart computes saved keys above a `max` again

**Status:** fixed

**Found by** an independent test of heavy keys.

**How it showed.** A view ranked stories, and showed each one's last comment. After a few comments and a restart of all workers, every saved key was computed from its rows. Without the `max` they were restored.

**Cause.** A key catches up by undoing the writes since its checkpoint, at a position that is made up. To undo a new maximum took a lookup at that position, which was never answered. A key that had itself lost its `min` or `max` failed too, since its reversed patch lacked the next value.

**Fix.** The extreme is looked up at the real position, among values from which those of the made-up entry are taken away (`upquery/extremes.rs`). A transaction's own writes are followed in the same way. A patch that will be reversed carries the extremes that it leads to.

**Cost.** A lookup for each such group. A key is still computed again if the extreme is of an expression, and its group is heavy.

**Test.** `crates/weir/tests/heavy_keys/extremes.rs`.
