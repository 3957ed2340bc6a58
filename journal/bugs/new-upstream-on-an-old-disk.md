# An upstream that comes back on an old disk is not always noticed

**Status:** fixed

**How it showed.** An independent audit found it by reading. The upstream was put back from a copy of its folder while Weir was paused, and wrote more of its log than it had lost.
Weir then had the rows 1, 2 and 5, and the upstream 3, 4 and 5.

**Cause.** Weir compares the server's identifier, its timeline, the end of its log and the slot's position. A copy of a disk keeps the first two, and the other two look as they would after
an ordinary crash, since PostgreSQL saves a slot's position only now and then. A promotion or a point-in-time recovery begins a new timeline, and is noticed.

**Fix.** The log records the last transaction that was applied, by its position and its time. At each connection Weir reads again from the slot's position up to its own, and copies all tables unless
the last transaction there is that one. To copy whenever the slot has gone back would have done so after most restarts.

It does not cover a table that was being copied again at that very moment, and had lost transactions which the subscription as a whole had yet to reach. That is by reading, and was not reproduced.

**Test.** `an_upstream_that_comes_back_on_an_old_disk_is_copied_again`, in `crates/weir/tests/upstream/`.
