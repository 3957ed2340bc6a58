# 14.1 Thirty reads of a cold view took a worker to eight times its memory

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** Thirty pages each had the same 40 heavy counts, beside four writers. A worker of 256 MiB passed 2 GiB in seconds.

**Cause.** Each read waited for each count, and then carried it back to its own position by a private flow over all the writes since. So there were readers × keys flows. Each had a limit of its own, and nothing counted them.

**Fix.** The readers of a key share one reply and one backlog of its changes, and undo those instead of running a flow. A fill that cannot do that begins again where the key is a cell.
Every flow, backlog and flight is on a lease, and none has an unlimited cost. [Bounding a storm](../bounding-a-storm.md) has the design, and the attempts that kept the memory but answered nobody.

**Cost.** A read of a view gets `57P03` if it has begun again in vain for 20 s. A transaction keeps its snapshot, so it may have a heavy key computed for it alone.

**Test.** `a_crowd_of_readers_of_cold_keys_beside_writers_is_answered_within_memory` in `crates/weir/tests/heavy_keys.rs`, and the test in `crates/dataflow/src/cells/backlog.rs`.
