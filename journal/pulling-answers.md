# Answers are pulled, and only what is shared is pushed to

**The problem.** The first design pushed each change through a graph to every key that a worker held. Held keys grow with the audience, and so do
writes, so the cost was quadratic. Outside workloads showed it, and [seven small shapes](../docs/benchmark.md#seven-shapes) reproduce it: on eight
cores, `f1d689d` served a feed 62 times a second, and a ranked feed 25 times, where PostgreSQL denormalized by hand served 5,400 and 32,000.
A miss also read every ingredient, and a live key kept them all. No tuning removes that.

[performance.md](../docs/performance.md#the-seven-shapes) has the figures of the result. This entry says which choices were measured and which only argued.

## Push, pull, or both

| | A change costs | A read costs | A key holds |
|---|---|---|---|
| Push to every held answer (the first design) | its audience | a lookup | its ingredients |
| Decide key by key, from counted costs | a list of dependents for each cell, up to some length | a lookup, or a check | its answer, and a place in those lists |
| **Always pull answers; push only to cells** | one patch for each list that it is in | a check of versions, or a merge | its answer, and 8 bytes for each cell |

The first was measured, as above. The second is what *Feeding Frenzy* (Silberstein and others) proposes. It was not built. Its gain is to spare a hot
answer the check of its versions, and that check is made at most once for each position however often the answer is read. So there was little to win,
and it needs every operator a second time, in incremental form. **So the two were not compared by measurement,** as we had meant to do.

With no push to answers, a whole view is only a statement without parameters, and keys need no homes: a worker computes what it is asked from cells that
it has or fetches. That removed the graphs, lanes, forwarding, the feeds and mergers of whole views, and the scratch store. It also removed the collapse at
200 workers by construction, since no worker depends on another's view state, and the check of faults on 200 workers then passed for the first time. Speed has not been measured at that size.

## What is cached is the statement

Not the view's key. A read's own `ORDER BY ... LIMIT`, its filters and a join to one more row then cost nothing on a hit, and shrink a miss. The price is
that two different statements on one key are two answers. They share their cells, which is where the round trips were. An answer is named by a hash of its
physical plan, so a schema change that leaves the plan alone leaves it cached.

## How an answer knows that it is out of date

- *A fixed table of version numbers, by a hash of the key.* This was the plan, since it needs no memory for each cell. On paper it failed: 50,000 writes a
  second touch some 250,000 keys, so with 262,144 slots an answer of 50 cells is falsely invalidated every 20 ms. It also needed a flag and two more rules
  to tell a change beyond a cached head from one within it.
- *A shared word for each version of a cell,* chosen. It is exact. An evicted cell ends its version, so eviction needs no rule of its own.
- *Counting how many rows of each head an answer used,* so that a change further down spares it. Not built: in a feed new rows go to the top, and in a
  ranking the top rows change most.

A read that no head can serve, such as a deep page or a scan, depends on a cell with no rows that ends when any row of its key changes.

## Grace

A hot ranking changes with every entry of the log, and would be computed a thousand times a second on each worker. So an answer that is out of date, but
meets a read's floor, serves until it is 128 times as old as it took to compute. The cost is counted in fuel, not timed, so the simulator stays
deterministic. This never makes a read staler than its floor allows.

## What we got wrong

- We guessed 30 µs to compute a feed from cells at hand. On our VMs a read of the feed shape, misses of cells included, took about 280 µs of CPU. The profile is
  flat, and mostly waits for memory: the allocator, the cells' hash table, copies of rows. Looking one row up without a cursor took the ranked feed from 208 to
  152 µs, together with dropping two tests that a ranking already implied. A row is an allocation at every step, and that is the next thing to change.
- Copying a page's other columns into its ranking would spare 20 lookups. It was rejected unmeasured: every like would rewrite and broadcast a whole post.

## What is worse than before

- **A view that reads `now()`** is computed on a miss and is true at one position. The first design kept such windows incrementally. A short list costs
  little, but a ranking of the last hour's votes reads that hour's votes. The way out is a stored table whose edge is moved by entries in the log.
- **An aggregate over a many-to-many join, or a key that leads to no index,** is also computed on a miss. A notice says so.
- A hit unpacks its rows again, which makes a pipelined hit on a page nearly four times as dear. We had feared the lock below, and the profile does not show it.
- All hits on one answer take one lock. The first design kept a copy for each thread.
