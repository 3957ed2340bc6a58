# A damaged store was never rewritten beside staged loads

**Status:** fixed

**Found by** the simulator, in seeds 113 and 770234. The cluster was not healthy 90 s after the last fault. Nothing was lost or wrong.

**Cause.** A store copies its missing shards and rewrites itself by turns, and a turn of copying lasted until each shard was whole. But a damaged store could not read the staged rows of each new load, or a key that it had to
put into a parcel, and either took the copy back. So that turn never ended.

**Fix.** A damaged store's copy ends its turn once it has been taken back (`crates/store/src/repair/copy.rs`). Both seeds then heal within 40 s of the last fault.

**Cost.** Such a shard waits for the rewrite's turn before it is copied again.

**Test.** Seed 113, in `tools/simulator/failed-seeds.txt`. It showed the bug at the commit before the fix; later changes may give it another course.

**Other seeds of that sweep** (770198, 770213, 770257 and 770382) said that a voter was never replaced. Most voters had restarted while a worker was destroyed, which is [a known issue](new-restart-waits-for-a-dead-worker.md), and the simulator's operator then starts an empty worker.
It counted the recovering voters by `weir status`, which cannot reach one that is being replaced. It now asks the voters themselves, and still acts only if most are recovering.
