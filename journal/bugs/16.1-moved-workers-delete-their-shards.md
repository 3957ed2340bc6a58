# Workers that moved and came back deleted shards from every folder

**Status:** fixed

**How it showed.** All workers were killed, started at once on their own folders at new addresses, killed again, and given their old addresses back. Some shards were then on no disk. After the first move alone, neither set of addresses served.

**Cause.** Each folder joined as a new member before the old one was marked down, and was given shards that it already had. It reported them durable, so the old member's replicas were removed.
A store that had not been flushed replayed those removals under its old address, and deleted its only copy.

**Fix.** [A folder has an id](../a-folder-is-one-replica.md), and is one member at any address.

**Test.** `crates/weir/tests/moves.rs`, `crates/cluster/tests/controller/moves.rs`, the scenes in `tools/simulator/src/scene/moves.rs`, and the faults `move-workers` and `run-a-copy`.

**Cost.** A copy of a folder no longer becomes a new worker. A folder of 0.2 or 0.3 must first be started at its own address.
