# A staged `COPY` left `currval` and `lastval` as they were

**Status:** fixed

**Found by** an independent test of clients. After a large `COPY` they gave the value from before it.

**Cause.** A load filled in its defaults in a workspace that knew no session.

**Fix.** It draws for its session (`Load::drawing_for`).

**Cost.** None.

**Test.** `a_staged_load_leaves_its_last_draw_as_currval` in `crates/weir/tests/migrations/queued_loads.rs`.
