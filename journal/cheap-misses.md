# Cheap misses

**Superseded** by [pulling answers](pulling-answers.md). `3a4b18c` has this design.

**Problem.** With 300 views no rate was held. On eight workers a miss took 7 lookups and 2.4 calls to other workers. The slow fills were
spread over all views in proportion to their misses, so the guess that a few keys with a wide fan-out set the tail was at most half
right. Single replies did keep a graph busy for up to 34 ms, but mostly the workers were just busy: 18% in the store, 20% in keyed graphs,
and much of the rest in messages.

## What was built

- **A first fill without cells** (`computation.rs`). A small key is computed once, outside the lane's lock, and frozen. It gives up at 96
  lookups, or at a lookup of over 64 rows, and leaves the key to cells. Of the misses, 92% end so.
- **A cache of rows of any shard** (`bundles.rs`). Every worker sees every change, so it needs no protocol. About half of the lookups
  hit it after 30 s. With it and with larger batches, calls to other workers fell from 2.4 a miss to 0.7.
- **Slices.** A long reply enters a graph 128 rows at a time, and a change crosses one wire of each key that it trips. Their effect on
  the tail was not measured apart.

## Alternatives

They are in commit `edcc082`, behind `WEIR_TRY`. Closed loop from cold, 300
views, eight workers on seven cores of a busy machine, one run each. The two of a pair ran at the same time, and the pairs minutes apart.
That machine's speed drifts by as much as a half, so the difference between the pairs is only a hint.

| Pair | | Reads/s | Miss ratio |
|---|---|---|---|
| 1 | as kept | 58,709 | 35% |
| 1 | a gateway never forwards, and fills from the other workers' rows | 50,597 | 49% |
| 2 | every fill builds cells | 31,875 | 38% |
| 2 | the same, with no cache of rows | 30,069 | 39% |

**Hold or forward.** Forwarding stays, even with rows at hand: each further copy of a key is a further miss. **The cache** gained no more
than the noise where fills build cells and peers are on loopback. It stays for the calls that it saves, which a real network makes dear.

Argued, not measured:

- **Costly changes: update, or compute again.** Both, key by key. Most views of a hot row are written more often than they are read, and
  their keys are tripped and computed again. A key that was read twice between changes gets cells.
- **Costly misses.** They are paid for on the miss, but seldom: a key of over 256 cells is not frozen by a scan, and outlasts cheap ones.
  Storing the join was not built.
- **A partner that is a hole.** The key still lags. A frozen key is in effect evicted instead. Fetching ahead was not built.

## Storms: a failure

Four workers on five busy cores, 14 views, scale 20. Up to 20,000 misses a second were all filled. Beyond what can be filled, **the other
views' p99 rose to between 1 and 4.5 s, and a refusal took 1 to 2 s.** Fills at three times the peak were 98% of it in one run, and 65% in another.

Commit `4dbca6b` and its sequel rationed a long line by how long the thread's other tasks took.
Side by side with the above, fills fell to 30% of their peak and the others were no better off, so `4545d59` took it back. The likely reason,
not confirmed by a profile, is that reading, forwarding and refusing a read costs much of what filling it does, and none of that waits
in a line. The next thing to try is to refuse at the gateway, and to read less from the connections that are being refused.
[The cause turned out to be another.](shedding-at-the-door.md)
