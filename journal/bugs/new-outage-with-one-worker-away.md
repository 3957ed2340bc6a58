# With the voters down, one worker that is down makes all others refuse, whatever their bound

**Status:** fixed from format 4 on, by the first of the ways out below: [a migration needs half of the workers](../half-of-the-workers.md). The rest describes release 0.3.

**How it showed.** A worker of three was killed and marked down, and then the voters were. A connection with `weir.max_staleness` at an hour got `57P03` for every read.

**Cause.** A worker that has lost the log answered only once every member had confirmed that it knew of no later migration. One that is silent might be running one with the voters, on the other side of a partition.

**Fix.** The log *excuses* a silent member from roll calls, while most members run. When it returns it acknowledges no change until one that is asked has heard of that.
`crates/cluster/src/roll.rs` has the argument, and [the journal](../freshness-proofs.md#an-outage-with-a-worker-away) the options.
That also closes a hole of [2.21](2.21-migration-through-new-worker.md): a gateway was checked only before it sent a change, and could be given up and join again before it acknowledged it.

**What remains, and why.** Take workers A, B and C, and two runs. In the first, C and the voters die together. In the second they are only cut off from A and B, and a client replaces a view through C.
A and B see the same in both. C and the voters see the same as if A and B had died, when the migration must complete. So A and B must refuse in the second run, and therefore in the first.

That assumes nothing of the protocol. For any split of the workers, either the side without the voters may read, or the side with them may migrate, and never both. A design only chooses which.

Each way out breaks another promise:

- *A migration needs most workers.* The last worker of three could no longer change the schema, though it serves reads and writes. Nor could it run `TRUNCATE`, `setval` or a staged `COPY`.
  So losing two workers would refuse writes for an hour, to spare stale reads after losing most voters and a worker. The scenes `change-while-cut-off` and `change-through-last-worker` are the second run, and demand that it completes.
  We tried it, for a fixed set of members. The script below passed, and both scenes failed on both seeds that were run, with their DDL refused. It was undone.
- *A migration waits out the silent workers' bound.* Any session may set that to an hour or more, and the migration cannot ask.
- *A refused connection counts as death.* It shows that C is not running now. C may have acknowledged the view a moment before it died, with A and B cut off for just over a second.
- *The voters' refusals date their death.* If every voter refused within a second of A's last proof, no migration can have passed A over. But a firewall that rejects gives the same refusals while all of them run.

**Test.** The scenes in `tools/simulator/src/scene/outages.rs`, run by `a_raised_bound_serves_with_a_worker_away_and_misses_no_migration`; `crates/cluster/tests/controller/roll.rs`.
On real processes: `a_raised_bound_serves_though_a_worker_has_died_with_the_voters`, in `crates/weir/tests/voters.rs`.

**Cost.** The same two runs, with C returning from an absence, show that one of the two sides must give way there too. It is now C. If it has been excused, and all that were not (over half of the workers) are silent when it returns,
it refuses changes of the schema, of settings and of sequences with `57P03` until one of them is back, or for an hour. Roll calls that leave a member out count for that hour only.
`weir status` is healthy only once a worker that has returned may change the schema, which takes a few hundred milliseconds.
A log that goes back [may forget whom it excused](new-log-forgets-an-excuse.md), which has a cost of its own.
A gateway that has not received its own change 11 s after the commit, or is in that position, answers `40003`. A worker's absence takes two more entries. The log is `weirlogB`, the store 16 and the protocol `weir/015`.
