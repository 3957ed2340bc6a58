# A damaged store was rewritten about as slowly as it grew

**Status:** fixed

**Found by** seed 113 of the simulator, with pages of one row. It ended as seed 770762 had: 24 shards were at two replicas 90 s after the last fault.

**Cause.** A rewrite took one page at a time, and each waited for the writer, for the disk and for the writer again. Clients kept adding rows, and each load took more shards from the damaged store.

**Fix.** Four parts are rewritten at a time, under the same limit on their rate. In that seed the rewrite ends at 62 s of simulated time, where it ended at 108 s.

**Test.** Seed 113 in `tools/simulator/failed-seeds.txt`.
