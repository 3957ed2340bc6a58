# A damaged store was rewritten only slowly beside staged loads

**Status:** fixed

**Found by** the simulator, in seed 770762 of release 0.3. A store was still damaged 90 s after the last fault, and 24 shards had two replicas. It was rewritten 3 s after that.

**Cause.** The log said `no replica gives some rows`, which looked like a way to lose data. It was false: once the workers reached each other again, each of those lines came within 15 ms of a load.
The store could not read the load's staged rows, so it gave up those shards to be copied again, and forgot which keys the stream had written. The page that the rewrite was reading then could not be used, though a peer had given it.
The rewrite took that for a row that nobody has, and put that part off until the shards had been copied. [Such a copy ends](new-copies-starve-a-rewrite.md) when the next load takes it back, so the rewrite resumed among loads again. One part was put off four times, for 9 s or more each.

Nothing was at risk beyond the third replica. A shard is given up only once a sound peer has saved it with the load, and it keeps its other rows.

**Fix.** A page that was overtaken is read again at once, up to 16 times in a row (`crates/store/src/repair/rewrite.rs`), and has its own message after that.

**Test.** The scene `rewrite-beside-loads` checks that no row is copied into the damaged store before it has been rewritten. It failed on all four seeds that were tried before the fix.
The seed itself takes another course on any other code, so it does not test this.

**Cost.** A page or two are read twice for each such load.
