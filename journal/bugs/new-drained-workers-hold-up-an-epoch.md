# Workers that had been drained and stopped kept a new epoch from changing the schema

**Status:** fixed

**How it showed.** In seed 100398 of the simulator, at `d60dde2`, four workers were drained and stopped amid restarts of the voters. They were never removed, and 90 s after the faults the cluster was not healthy and could change no schema. Nothing was lost.

**Cause.** A new epoch [waits for half of the members](new-log-forgets-an-excuse.md), and removes none meanwhile. `weir drain` returns when a worker's shards are elsewhere, and the worker stays a member until it has been silent for a while.
So an operator who does as told can stop workers that the epoch needs.

**Fix.** A new epoch no longer waits for a member that is draining. Two rules make that safe, and `crates/cluster/src/roll.rs` has the argument. A draining member is not counted
among the majority on whose strength another is excused, so no forgotten roll rests on it. And no drain begins while the epoch waits, since a forgotten roll may rest on that member.

To take a drained worker off the roll before `weir drain` returns would have been less safe. It is a change of members, which a log can [forget](new-log-forgets-an-excuse.md), and the worker may still be running.

**Test.** `crates/cluster/tests/controller/roll.rs`: `a_new_epoch_does_not_wait_for_workers_that_were_drained_and_stopped`, `no_drain_begins_until_half_have_heard_of_a_new_epoch`.
`an_epoch_introduces_nobody_that_a_forgotten_roll_could_miss` tries every split of five workers, and fails without either rule.
The audit's scene `drained-and-stopped` shows it with real processes, since [its own mistake](../past-audits.md#two-false-alarms-about-drains) was corrected.

**Cost.** While an epoch waits for half of the workers, `weir drain` is refused after ten seconds. During a drain a silent worker is excused less often: not if it is one of four, say, and another
is draining. If the log is then lost too, a raised staleness bound does not help. A log that goes back to before a drain still waits for that worker. No format changes.
