# 5.8 A `COPY` that was too large for the disks froze the cluster after it had failed

**Status:** fixed

**How it showed.** The `COPY` was cancelled, but every worker stayed full, and no table could be read or written.

**Cause.** The write of staged rows waited for space under the writer's lock, so the abort that would have deleted them was never applied.
Nothing kept room in reserve.

**Fix.** A replica refuses staged rows unless its disk has room for a second copy of all that is staged, and a reserve. If that leaves a
shard without a majority, the load fails with `53100`.

**Test.** `crates/weir/tests/disks.rs`: `a_load_that_is_too_large_for_the_disks_fails_and_harms_nothing`.

**Cost.** The reply to a flight of staged rows has changed.
