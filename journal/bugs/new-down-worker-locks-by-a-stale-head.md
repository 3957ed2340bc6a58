# An `INSERT` ran under another's `LOCK TABLE` after a cut of 3 s

**Status:** fixed

**Found by** an independent record of requests under faults.

**Cause.** A worker that is marked down answers a drain without having reached its entry. An open transaction there then took a weak lock by the old head.

**Fix.** After such an answer the worker grants no weak lock until its head has reached a newer proof.

**Test.** The last test of `crates/weir/tests/partitions.rs`.
