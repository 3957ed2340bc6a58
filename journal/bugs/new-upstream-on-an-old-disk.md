# An upstream that comes back on an old disk is not always noticed

**Status:** fixed

**How it showed.** An independent audit found it by reading. The upstream was put back from a copy of its folder while Weir was paused, and wrote more of its log than it had lost.
Weir then had the rows 1, 2 and 5, and the upstream 3, 4 and 5.

**Cause.** Weir compares the server's identifier, its timeline, the end of its log and the slot's position. A copy of a disk keeps the first two, and the other two look as they would after
an ordinary crash, since PostgreSQL saves a slot's position only now and then. A promotion or a point-in-time recovery begins a new timeline, and is noticed.

**Fix.** The log records the last transaction that was applied, by its position and its time. At each connection Weir reads again from the slot's position up to its own, and copies all tables unless
the last transaction there is that one. To copy whenever the slot has gone back would have done so after most restarts.

That check ends at the subscription's position, but a table that has just been copied again is ahead of it. With the subscription's sender stopped at that moment, the table kept a row that the upstream then lost.
So a new term copies any such table again. The cost is a second copy, if a failure falls between the first and the subscription's catching up with it.

**Tests.** `an_upstream_that_comes_back_on_an_old_disk_is_copied_again` and `a_copy_that_is_ahead_of_the_other_tables_does_not_outlive_the_upstreams_disk`, in `crates/weir/tests/upstream/`.
