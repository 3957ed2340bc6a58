# 25.1 A ranking stayed unreadable long after a burst of writes

**Status:** fixed

**Found by** an independent test of queues and overload.

**How it showed.** After 12 s of writes, a ranking of counts over a join gave no answer. With no clients, the workers went on scanning millions of rows a second, in one case for nine minutes.

**Cause.** An operator that was behind looked up heavy keys at its own position. Each was charged as one light lookup, although it could compute the key, or replay its changes.
A replay was allowed four times the cost of computing its key, its lookups four times that again, and those lookups could start further replays. Backups of keys and insistent reads ran such replays too.

**Fix.** [All such work is paid from a budget](../paying-for-heavy-lookups.md). A replay and its lookups together cost at most what computing its key would, plus 64 Ki rows. One that a flow has caused starts no other.

**Cost.** A key whose changes cost more than it does is now evicted and computed again, so under a flood of writes its reads each wait for a computing.
A flow makes its upqueries in growing batches, which adds one or two round trips to a large round. It has cold heavy keys computed one at a time.

**Test.** `crates/weir/tests/upkeep/heavy.rs` counts the rows read for bursts under four nested aggregates. It has no lagging operator, so the bound on replays was checked only with the script that found the bug: the workers were idle 5 s after the last write.
