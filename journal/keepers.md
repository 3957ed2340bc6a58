# Keepers and the shared pass

**Superseded** by [owners](owners.md). `0aaccf10` has this design.

## The problem

With partial state, a key's first read computes it. That is a few rows for most keys, and millions for a hot story's count or a large topic's ranking. Each worker would compute such a key for
itself, lose it when its reader timed out, and compute it again after a restart.

## Where a heavy key is kept

| Option | What became of it |
|---|---|
| Each replica keeps summaries of its own long lists, inside the store | Argued, and nearly built. It serves only aggregates of one list, so rankings would need a second mechanism, with a second way to compute once. |
| **The key's home keeps it as an ordinary cell** | Built, in `dataflow/src/owners/`. A count is just the case in which the home has the rows too. |

A key is heavy once it has cost 8,192 rows. Nobody has to agree on that, or on who the keeper is: a head always travels with its position, and if all else fails the asker computes the key itself.

## The asker's position

A statement has one position, and a keeper that has worked for seconds answers at another.

| Option | |
|---|---|
| The keeper holds versions for some seconds | It would hold hundreds a second of each hot key. |
| The asker takes the head back by a private flow over the entries in between | Right, but it repeats the operator's lookups for each key: thousands of cold keys, times seconds of entries. |
| The statement starts again at the head's position | Not for transactions, or for followers. |
| **The asker opens its hole before it asks, and undoes what that has gathered** | The worker's one live operator does the work for all its waiting keys, and the stream's window does not matter. |

Groups are the exception, and take the private flow. That needs no lookup, and the asker may be the very operator that would have to gather the changes.

## Surviving a crash

The keeper has the next one copy a key as soon as it is computed. But the reads that other workers serve from their own copies never reach a keeper, which may therefore evict its cell. Renewing
it would be a periodic message between all pairs of workers. Instead a keeper remembers the last two workers that took each key, and before it computes anything it asks those, and the other replicas.
Nothing is written to disk, so a restart of the whole cluster computes every heavy key again.

## When a pass pays

The pass has [since been replaced](cold-keys-at-size.md).

A pass reads the rows of light keys too, and nobody knows a table's size, or which keys are long. So after four cold keys of one ranking within ten seconds, and again at each doubling, the leader of that
index scans one shard, on a budget that grows with the count. That sample tells both. The pass is made if the cold long keys have a quarter of the rows, so it wastes at most about three times their own cost.
The thresholds were chosen by argument.

With 1M stories and 3M votes on four workers of two threads, one run:

| | Time | Processor | Requests for rows between workers |
|---|--:|--:|--:|
| One pass, for the ranking of all stories, from a cold store | 1.2 s | 6.3 s | 6 |
| The same rows as 20 topics, one key after another | 8.1 s | 11.5 s | 3,900 |

That run also showed that the 20 topics never got their pass. The sample's budget took each cold key to be barely heavy, where these cost a hundred times that. Keepers now say what their last key of the
index has cost. The pass still spends 6 µs on each story, where a merge of two resident indexes should take under 1: it looks each partner up, though both are in the same order.

## Counted

`crates/weir/tests/heavy_keys.rs`, on five workers:

| | |
|---|---|
| A list of 40,000 and of 320,000, read at all workers at once | counted once; each worker reads at most two pages before it knows the key to be heavy |
| A vote after that | no key computed, under 20 rows read |
| A ranking of 60,000 whose reader times out again and again | computed once |
| Each worker killed and restarted in turn, with writes | no key computed again |
| A whole ranking of 5,000 and of 40,000, read at all workers | one pass |
| 8 of 24 long keys read at once | one pass, and the other 16 are then copied |

## What went wrong

- On the site, a worker overflowed its stack. To open a hole for a heavy `max`, a private flow looked up that same group, which was heavy, and opened a hole. A private flow now never looks up the group that it moves.
  So a `min` or a `max` that loses its value between the two positions is computed again by the asker.
- An operator whose only key is still being computed has saved nothing, so its rent would evict it, and the result with it. An open hole now holds the operator.

## What followers' lookups cost

Hints would let a write carry the lookups that followers will make. They have [since been built](hints.md). This is the measurement that decided it: the hard site with 20,000 accounts, 4,000 reads and 500 writes a second, all answers
checked, one run each on a busy machine (`SCALE=2 WORKERS=16 scripts/site --rate 4000 --reads-per-write 8`, with `weir_operator_lookups_total` and the profile of `Cells::look_up`).

| | 4 workers, 6 cores | 16 workers, 14 cores | 16 workers, 6 cores, overloaded |
|---|--:|--:|--:|
| Followers' lookups for a write | 7.2 | 27 | 41 |
| The same, for each worker | 1.8 | 1.7 | 2.6 |
| The askers' processor time for them, µs a write | 190 | 1,120 | 900 |
| Operators left behind, a second | 41 | 3,170 | 4,180 |

Each worker makes the same lookups, and with 16 most of them are remote, so the cost grows faster than the cluster. The budget for a write's lookups is 60 µs. So hints are needed, and at under two lookups
for a write they should fit in the log. Sending the reads of each key to one worker would cut only those lookups that come after the test of the key.
