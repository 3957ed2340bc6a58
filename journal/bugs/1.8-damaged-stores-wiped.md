# 1.8 One flipped bit on each of three workers lost rows

**Status:** fixed

**How it showed.** The first two workers to notice each deleted their whole store. The third's bad block was then the only copy of its rows.

**Cause.** A damaged store was emptied as soon as one peer said that it had each shard. Nobody had read the peer's copy. Damage that a
compaction met stopped the store altogether. And a crash just after a store was set aside as `corrupt-N` let the next one have the same
number, so that it could not be set aside in its turn.

**Fix.** A damaged store goes on following the log and answering, with its compactions stopped. A successor beside it is given every write,
and the older rows a page at a time: from the old store where that can be read, and else from any peer. A page ends at the damage, and does
not fail as a whole. The old store is deleted once the successor is whole and flushed. With no room for that, a store is emptied only after
all the other replicas have read its shards through. No number is used twice.

**Test.** `crates/store/tests/cluster/damage.rs`, the first three. `crates/store-rocks/tests/engine.rs`:
`a_store_takes_writes_after_a_compaction_has_met_damage`, `a_store_that_was_set_aside_keeps_its_number`, and two of successors.

**Cost.** A repair takes room for a second copy of the store, and a second set of memtables. A restart begins it again. Two damaged replicas
that both lack the room wait for an operator.
