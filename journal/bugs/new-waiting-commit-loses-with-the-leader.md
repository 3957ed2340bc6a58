# A commit that was waiting for a migration lost its rows when the leader changed

**Status:** fixed by [locks on relations](../locks-on-relations.md). The tests are `transactions.rs` in `crates/weir/tests/migrations`. The text below is of the design before them.

**How it showed.** An independent audit had a `COMMIT` wait for a unique index that then failed, and killed the leader. A later write of a row that the block had read got in, and the `COMMIT` got `40001`. Nothing was lost.

**Cause.** What is [reserved for such a commit](4.5-failed-migration-fails-writers.md) is only in the leader's memory. The commit names its rows every 5 s, and in between only renews them. A new leader accepted those renewals, and had nothing to renew.

**Fix.** The commit names its rows again as soon as its worker sees a new leader's first entry (`Committing::wait_for`).

Left open then: a write that reaches the new leader before that wins, as one does that was sent during the election. To close the gap, reservations would have to be in the log.
A new leader could instead hold back all writes until the waiting commits have come back. But it cannot know how long that takes, and the pause of writes is already over half of the second that it may last.
The reservation also lapses if the commit's own worker is paused, and so cannot renew it. That is what keeps a dead worker from holding rows for ever.

**Test.** `tools/simulator/tests/seeds.rs`: `a_commit_that_waits_for_a_migration_keeps_its_rows_under_a_new_leader`.

**Cost.** Each waiting commit checks its reads once more after an election.
