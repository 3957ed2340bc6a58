# A log that goes back

**Problem.** Raft keeps what is committed only while a majority keep their disks. A lone voter on an old copy, a forced recovery, or
two of three on old disks, leave a log that is shorter than the workers' stores. A store cannot go back, and a position was a bare number.

**Telling two histories apart.**

1. *A hash chained through the entries.* It tells a worker from the log, but only of positions that both still hold. It does nothing for Raft, which would reuse its terms, or for two workers at different positions.
2. *A counter that a forced recovery raises.* An old disk forgets the counter too, and a lone voter is never forced.
3. *Never use a term twice.* A voter that cannot rule a rollback out votes for itself in a term taken from the clock and from chance. The high bits of a term are its epoch.

We took 3. Raft's own name for an entry is then unique, so its checks hold across a rollback. The latest terms are in the cluster's state, which
stores and bases keep anyway. Workers compare whole stamps when they fetch, report and submit. For all else they compare epochs, in the header of each request,
so that no message can be forgotten and an ordinary election costs nothing. An epoch that has ended can still hold two histories, since an old disk may end in
entries that had been overwritten. So a worker without a recent proof of its epoch also asks for the same term.

**Coming back.** Refusing is safe, but usually *every* worker is ahead, and so nothing would ever serve again. A worker's head is a committed prefix,
so recovery treats it as one more log, and starts from the furthest at which every shard is durable. The argument is at the top of `voter/recovery/rollback.rs`.

A worker that returns later with more cannot be merged. It keeps its store, and starts again as an empty one once the others serve every shard.
It runs its program anew, since its caches and sessions are keyed by positions and versions that now mean something else.

Epochs are ordered by the clock, which may have been wrong. So without a running majority, recovery gives up nothing that was committed for a log or a head
that is merely greater: that one must have been through the same epochs. If it has not, the operator chooses.

`weir init` creates no cluster on blank voters while most of the workers that speak have one. It does if no worker is running. That loses nothing: it has another id, so the old workers take nothing from it,
and emptying the voters again brings the old one back.

**What is left.** If no position has every shard, as when the voters' disks are old *and* all workers lost power at different positions, there is no
consistent state to go on from. The voters wait and say so.
