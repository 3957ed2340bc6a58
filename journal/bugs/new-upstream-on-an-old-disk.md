# An upstream that comes back on an old disk is not always noticed

**Status:** open. Weir keeps rows that the upstream has lost, and lacks some that it has. To mend that, drop Weir's slot at the upstream, and all tables are copied again.

**How it showed.** An independent audit found it by reading. The upstream was put back from a copy of its folder while Weir was paused, and wrote more of its log than it had lost.
Weir then had the rows 1, 2 and 5, and the upstream 3, 4 and 5.

**Cause.** Weir compares the server's identifier, its timeline, the end of its log and the slot's position. A copy of a disk keeps the first two, and the other two look as they would after
an ordinary crash, since PostgreSQL saves a slot's position only now and then. A promotion or a point-in-time recovery begins a new timeline, and is noticed.

**Not tried.** To copy all tables whenever the slot has gone back would do so after most restarts. Weir could instead read again from the slot's position, and demand to meet the last commit that it applied.

**Test.** Expected to fail: `tests/known-bugs/upstream_on_an_old_disk.py`, within seconds.
