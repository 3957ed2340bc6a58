# Paying for heavy lookups

Law 13 says that following a key never costs more than computing it again. It held only for light lookups: see [25.1](bugs/25.1-ranking-stuck-after-a-burst.md) and [25.2](bugs/25.2-nested-aggregate-scans-for-each-row.md).

## The design

`dataflow/src/funds.rs` has the budgets, and `flows/payers.rs` chooses one for each lookup: what its cell has left of its upkeep, or else what the operators above the looked-up rows are worth.

| Work | How it is bounded |
|---|---|
| A heavy key that an owner has | Costs a message, so it is asked for first |
| Computing a heavy key, or scanning for an extreme, a span or referrers | One at a time, and not at all if its known cost is more than is left |
| Replaying a key's changes | Charged as it goes, with its lookups |
| Light upqueries | Two at first, or 32 if each reads one list. Each that proves light makes room for 15 more. They are charged to the same budget |
| A run of heavy lookups | Given up once the cheapest of those so far, times those that are left, is more than the budget |
| Following a key while it is computed | Until that has cost what the open holes are known to, and 64 Ki rows. Their readers then compute their own keys, until they have spent as much |

## What each step gave

These are single runs on three cores of a busy machine.

| Step | Rows read for 60 rows written under a distinct count of 10,000, which costs 23,000 to compute | Rows read from 5 to 20 s after a burst under a ranking |
|---|---|---|
| Budgets for heavy keys alone | 1,053,000 | 50 million |
| Also growing batches of light upqueries, and a budget for every replay | 72,000 to 323,000 | 0 |

The first step was meant to be enough. But to find out that a key is heavy costs a page of each shard that it scans, and that was done for all keys at once. And most replays under the ranking had no flow above them.

Those two steps left three leaks, which showed under a view of totals of totals on four workers:

- **An open hole was followed at any cost.** With one reader after another, some hole was always open, so every worker followed all 150 writes.
- **Light lookups could cost four times the worth of all a flow's operators.** The cells that those lookups had made counted in that worth, so it fed itself.
- **A key's worth is its first cost,** which from files was six times that from memory. So each owner computed up to six heavy groups before it gave up.

To reserve a key's known cost before asking for it would let heavy keys be computed in parallel. It was not built, because most such keys are held by an owner, and the reservation would refuse them.

## What is not charged

A light key that is asked of its home may need a heavy key beneath it, which the home has computed. That is done once for the cluster, and the reply does not tell its cost.

A key whose cost is not known yet is still followed at any cost while it is computed, since it may be worth millions of rows.
