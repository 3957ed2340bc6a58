# A second reading of changed tests

A test that is changed after it has failed can hide the failure. So someone who wrote none of these changes read each, and asked whether the old test was wrong and the new one is as strict.

## Before release 0.2

| Change | Verdict | Now |
|---|---|---|
| `6e5e09c2` deleted two expected failures of the simulator | Their seeds passed, so they had to go, but nothing ran those any more | Both are in `failed-seeds.txt`, and pass. That does not show that either bug is gone |
| `7ef0dec7` lets a waiting `DROP` end before its temporary table goes | The old order cannot happen, since the schema's drop queues behind it. The guard had no test left | A unit test binds such a statement in both ways |
| `b7b161b6` excuses `40P01` for any writer | Weaker | The victim must be in a possible cycle of rows, among transactions that overlapped it. In one run that held for 101 of the 747 other writers, so a false deadlock can still pass there |
| The test of dropped sequences | It no longer reached its fix, since the `DROP` waits | A test of the cluster's state has the old steps |
| `dca6acc7` deleted the tests of the old migrations | Most assert what a transaction may do under an old schema, which it now cannot. Eleven that could hide a loss or a hang were read, and the rest judged by their names | `order.rs` had three of them, and one asserts the old design. One is that of sequences. Six are back in `copies.rs`, and showed [a bug](bugs/new-passed-copy-is-called-malformed.md) |
| `4f3f103e`, `1e43d720` deleted the tests of stored tables and of movers | Judged by their names: the mechanisms are gone. Both tests with kills have successors with kills | `memory.rs` bounds wide partners again |
| `61d5fd51` replaces no plain view in histories with domains | The old test was wrong: the manual says that views show the base type | Unchanged. Two histories in three have no domain |
| `e0280334` caps the audit's largest write | The old test was wrong: it passed the documented limit of a message | Unchanged. `malformed.rs` tests that limit |
| `eb8a3120` gives a storm's clients a window | The old model was wrong: real pipelines are bounded, and a read in a long queue is refused after a second | Unchanged |
| `88ae71b3` loosens the costs of heavy keys | Weaker, but only in costs. Answers are checked for more keys | Unchanged |

## Since then

| Change | Verdict |
|---|---|
| The plant `SkipCheckOfRelations` also overlooks lapses, and `delay-commits` is a pause | As strict. The old fault could no longer reach the check, and only this test used it. The same violation is demanded. The leader's check alone has a unit test. Nothing ran that fault *without* the plant, and a test now does |
| The plant `ReclaimAfterRevocation` also stops the worker's timer | Weaker: no whole cluster tried the leader's refusal alone. The scene `claim-after-suspension` now stops a worker's clocks, with no plant. It fails if only that refusal is taken out |
| The transcript `4-failures` runs in format 3 | Weaker: a cluster that is being upgraded had none. `failures-before-format-3` has the old cases, with a lease in place of the second that was bug 11.9 |
| The faults spare one of the first workers, or else demand a refusal in an outage | **Weaker.** The old test was right, and the promise shrank, as [the cost of K10](bugs/new-log-forgets-an-excuse.md). That has an expected failure. A refusal hides no wrong answer |
| `volatile.slt` and `transcripts.rs` | Stricter: PostgreSQL's answers in place of refusals, and more cases |
| `disks.rs`, `memory.rs`, `heavy_keys.rs`, `upgrades`, the hanging disk, the splits' seeds, the audit of following, the simulator's operator | Stricter. `partitions.rs` only gained a test |
| The judge of histories | Stricter: three excuses are narrower |
| The fuzzer makes no recursive `UNION` of bits | As strict: PostgreSQL cannot run one, so none was compared |
| The upstream's random migrations | As strict. Defaults now outlive changes of type. Those that name an enum are dropped before the cutover, where before all were. The bounds' constraint has no twin upstream, and an insert tries it |
| The log's stand-in worker says that it has rebound | As strict: it does what a real one does, and no assertion changed |
| Eighteen expected failures were deleted | Each has a test of its case. The scripts were run again: seventeen pass, and `log_forgets_a_removal` ends at the refusal that is its fix |
| Nine more were deleted | Eight pass when run again. **`event_trigger_misses_a_new_table` still fails,** since its successor is [not the same case](bugs/K31-following-can-harm-the-upstream.md#old-snapshots). It is back |
| The voters' choice among uneven heads | The old test was wrong: it demanded that writes be given up unforced. A new one demands the same position under force |
| A lone stale store restarts once, and not three times | The old test was wrong: it asserted K27. The new one is as exact, and has the same audit |
| The record of formats passes over `serde(remote = "Self")` | As strict: the fields and both written-out serializers are recorded |
| The scene `change-after-lost-removal` | Stricter. It had passed without its fix |
| The judge may leave a statement waiting, and checks a staged `COPY`'s deferred unique keys | As strict: it is wider only by real runs of PostgreSQL, whose replies are still compared |
| The simulated operator counts recovering voters at the nodes | The old test was wrong: its own fault hid that voter. As strict |
| `hoard` in `crowding.rs` accepts `53200` at `DECLARE` | The old set-up was wrong. As strict |
| The cutover's constraints leave out `contype = 'n'` | The old test was wrong on PostgreSQL 18. The new one compares `attnotnull`, but would miss a stray row of that type |
| `no_row_is_lost_if_the_upstream_dies...` reads under a raised staleness bound | **Weaker.** The old test was right: such reads [now wait](bugs/new-unverified-rows-mislead-a-query.md#followed-tables). Its check for a loss is unchanged |
| Three cases of `unverified.rs` became one expected failure | Their fix was undone. It would not notice if only some were mended |
| Ten expected failures were deleted | Nine pass when run again. The statements of `for_update_leaves_advisory_locks` are now refused |
