# Answers are pulled, and only what is shared is pushed to

**The problem.** The first design pushed each change through a graph to every key that a worker held. Held keys grow with the audience, and so do
writes, so the cost was quadratic. Outside workloads showed it, and [seven small shapes](../docs/benchmark.md#seven-shapes) reproduce it: on eight
cores, `f1d689d` served a feed 62 times a second, and a ranked feed 25 times, where PostgreSQL denormalized by hand served 5,400 and 32,000.
A miss also read every ingredient, and a live key kept them all. No tuning removes that.

[performance.md](figures-of-the-first-release.md#the-seven-shapes) has the figures of the result. This entry says which choices were measured and which only argued.

## Push, pull, or both

| | A change costs | A read costs | A key holds |
|---|---|---|---|
| Push to every held answer (the first design) | its audience | a lookup | its ingredients |
| Decide key by key, from counted costs | a list of dependents for each cell, up to some length | a lookup, or a check | its answer, and a place in those lists |
| **Always pull answers; push only to cells** | one patch for each list that it is in | a check of versions, or a merge | its answer, and 8 bytes for each cell |

The first was measured, as above. The second is what *Feeding Frenzy* (Silberstein and others) proposes. We argued that its gain is to spare a hot
answer the check of its versions, which is made at most once for each position however often the answer is read. So there seemed little to win,
and it needs every operator a second time, in incremental form. [A later measurement](#the-designs-measured) bore that out for feeds, but not for rankings.

With no push to answers, a whole view is only a statement without parameters, and keys need no homes: a worker computes what it is asked from cells that
it has or fetches. That removed the graphs, lanes, forwarding, the feeds and mergers of whole views, and the scratch store. It also removed the collapse at
200 workers by construction, since no worker depends on another's view state, and the check of faults on 200 workers then passed for the first time. Speed has not been measured at that size.

## The designs, measured

We had meant to build a prototype first. **It was built after the real layer, so it tests the choice and did not make it.** It is `tools/prototype` at `4de6d95`,
and has since been removed. With `prototype` for `cargo run --release -p weir-prototype --`:

```
prototype keeping --homes false
prototype keeping --homes true --shapes count,ranked --sample 50
prototype keeping --homes true --shapes merge,ranked-merge --sample 8
prototype --workers 50 --reads-per-write 40 keeping --designs grace --homes false --seconds 120 --sample 2 --most-unread 48,2048
prototype --workers 50 --reads-per-write 40 keeping --designs grace --homes false --seconds 120 --sample 2 --shapes ranked,ranked-merge --copy-titles
```

It is one process, with workers as plain structs and each shape written by hand. Data and traffic are those of the shapes, with 10,000 or 100,000 viewers. Each worker gets 5,000
statements a second from 32 sessions, for 12 s of the log's clock, of which the last 3 are measured. No worker's memory depends on another's, so only a sample of the 50 is run: four, unless
the command says otherwise. Each follows the whole stream. In all, 110,000 sampled answers were compared with a recomputation, and none differed.

Every design has the same cells. *Push* patches each held answer in place, and passes over one whose last row is above the change. *Pull* holds no answers. *Check* holds them with their
cells' versions, and *Weir* adds grace to that. *Choose* starts as check, pushes to a key once that would have been cheaper, and stops when the pushes between two reads have cost one computation.

The model is kind to pushing: scores only rise, and titles never change. Nothing is evicted, and a packet costs no time. Above all, **it computes a feed in a few µs, where Weir takes 180 to 400.**
So for Weir the share of reads that are computed says more than the times do. The machine was busy, and the three seeds' times typically differ by a quarter. Push was stopped after 60 million
pushes, which in the worst case is a few entries.

Here are the microseconds of processor time for a statement, in the whole cluster, when reads go to any worker. Each pair is for 40 and then 4 reads a write, and each figure is the median of three seeds.

| Shape | Viewers | Workers | Push | Pull | Check | **Weir** | Choose | Computed, %: Weir | Choose |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `count` | 10,000 | 4 | 0.21; 0.44 | 0.22; 0.31 | 0.28; 0.48 | 0.42; 0.49 | 0.25; 0.53 | 23; 55 | 20; 53 |
|  | 10,000 | 50 | 0.65; 2.1 | 0.43; 1.4 | 0.67; 1.7 | 0.65; 1.7 | 0.64; 1.8 | 57; 84 | 54; 82 |
|  | 100,000 | 4 | 0.69; 1.0 | 0.67; 0.81 | 0.77; 1.0 | 1.0; 1.1 | 0.74; 1.1 | 37; 63 | 35; 62 |
|  | 100,000 | 50 | 1.1; 3.0 | 0.85; 2.1 | 1.1; 2.7 | 1.1; 2.7 | 1.1; 2.7 | 65; 88 | 63; 86 |
| `ranked` | 10,000 | 4 | 0.47; 1.1 | 1.1; 1.5 | 0.52; 1.3 | 0.54; 1.3 | 0.51; 1.1 | 8; 35 | 4; 10 |
|  | 10,000 | 50 | 1.3; 6.4 | 1.7; 5.7 | 1.7; 6.4 | 1.7; 6.1 | 1.4; 6.2 | 39; 83 | 10; 27 |
|  | 100,000 | 4 | 1.7; 2.3 | 3.1; 3.2 | 1.7; 2.6 | 1.4; 2.9 | 1.4; 2.2 | 7; 33 | 4; 11 |
|  | 100,000 | 50 | 2.3; 8.0 | 3.6; 7.9 | 3.3; 8.3 | 3.1; 9.2 | 2.5; 8.0 | 37; 82 | 10; 19 |
| `merge` | 10,000 | 4 | 8.2; 50 | 2.1; 2.1 | 4.1; 4.2 | 4.3; 4.0 | 3.9; 4.0 | 92; 97 | 68; 90 |
|  | 10,000 | 50 | 81; 550 | 2.5; 5.2 | 5.3; 7.7 | 5.2; 9.0 | 5.1; 8.5 | 96; 96 | 91; 96 |
|  | 100,000 | 4 | 44; 194 | 4.8; 4.6 | 8.9; 7.7 | 8.6; 7.9 | 7.3; 7.4 | 96; 99 | 87; 96 |
|  | 100,000 | 50 | 332; 1,357 | 5.0; 12 | 10; 14 | 9.3; 14 | 11; 14 | 99; 99 | 96; 99 |
| `ranked-merge` | 10,000 | 4 | 3.7; 16 | 1.2; 1.1 | 2.5; 2.7 | 2.4; 2.4 | 2.1; 2.4 | 84; 95 | 50; 79 |
|  | 10,000 | 50 | 23; 82 | 1.4; 2.1 | 2.9; 3.8 | 3.4; 4.0 | 2.9; 4.1 | 94; 96 | 80; 92 |
|  | 100,000 | 4 | 19; 79 | 2.3; 2.2 | 4.1; 3.6 | 4.0; 3.8 | 4.3; 3.6 | 93; 98 | 83; 93 |
|  | 100,000 | 50 | 119; 335 | 2.6; 3.4 | 5.1; 5.3 | 4.7; 5.5 | 4.5; 5.0 | 98; 99 | 93; 97 |

The same with homes, where clients send each key's reads to [one of its replicas](../docs/routing.md). The last two columns are Weir's for each read, at 40 reads a write, without homes and then with them.
Pull, check and choose fetch the same, to within about a tenth. Push takes up to 3.7 packets a read on `merge`, in its short runs, for the names in answers that nobody reads.

| Shape | Viewers | Workers | Push | Pull | **Weir** | Choose | Computed, %: Weir | Remote lookups | Packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `count` | 10,000 | 4 | 0.12; 0.29 | 0.11; 0.25 | 0.17; 0.21 | 0.12; 0.30 | 8; 24 | 0.04 → 0.00 | 0.08 → 0.00 |
|  | 10,000 | 50 | 0.14; 0.60 | 0.19; 0.69 | 0.22; 0.61 | 0.17; 0.57 | 2; 14 | 0.15 → 0.00 | 0.29 → 0.00 |
|  | 100,000 | 4 | 0.42; 0.58 | 0.47; 0.37 | 0.42; 0.53 | 0.45; 0.44 | 23; 36 | 0.08 → 0.00 | 0.16 → 0.00 |
|  | 100,000 | 50 | 0.38; 0.93 | 0.36; 1.0 | 0.56; 0.96 | 0.39; 1.2 | 6; 19 | 0.29 → 0.00 | 0.59 → 0.00 |
| `ranked` | 10,000 | 4 | 0.21; 0.35 | 0.71; 0.79 | 0.19; 0.39 | 0.21; 0.31 | 2; 13 | 0.01 → 0.00 | 0.02 → 0.00 |
|  | 10,000 | 50 | 0.30; 0.75 | 0.61; 1.5 | 0.19; 0.82 | 0.24; 0.76 | 2; 11 | 0.11 → 0.00 | 0.21 → 0.00 |
|  | 100,000 | 4 | 0.46; 0.65 | 1.6; 1.1 | 0.40; 0.64 | 0.30; 0.55 | 2; 12 | 0.07 → 0.00 | 0.04 → 0.00 |
|  | 100,000 | 50 | 0.32; 0.92 | 0.89; 1.9 | 0.41; 1.0 | 0.39; 0.88 | 2; 10 | 0.29 → 0.00 | 0.41 → 0.00 |
| `merge` | 10,000 | 4 | 2.7; 13 | 2.9; 2.6 | 4.8; 5.4 | 2.8; 4.3 | 83; 93 | 0.01 → 0.00 | 0.02 → 0.00 |
|  | 10,000 | 50 | 1.7; 13 | 2.7; 5.4 | 3.5; 6.7 | 3.0; 5.6 | 75; 78 | 0.04 → 0.00 | 0.08 → 0.01 |
|  | 100,000 | 4 | 29; 153 | 4.4; 5.5 | 9.6; 8.5 | 7.8; 8.2 | 93; 97 | 0.11 → 0.01 | 0.22 → 0.01 |
|  | 100,000 | 50 | 12; 75 | 4.0; 8.9 | 7.1; 15 | 9.2; 13 | 92; 93 | 0.43 → 0.02 | 0.86 → 0.04 |
| `ranked-merge` | 10,000 | 4 | 1.2; 5.4 | 1.4; 0.86 | 2.3; 2.2 | 1.4; 1.5 | 70; 88 | 0.01 → 0.00 | 0.02 → 0.00 |
|  | 10,000 | 50 | 0.79; 3.2 | 0.99; 2.1 | 1.2; 2.3 | 0.98; 2.6 | 67; 77 | 0.04 → 0.00 | 0.07 → 0.00 |
|  | 100,000 | 4 | 11; 55 | 2.4; 2.2 | 5.1; 3.7 | 3.3; 3.5 | 87; 95 | 0.11 → 0.00 | 0.22 → 0.00 |
|  | 100,000 | 50 | 4.3; 17 | 2.0; 2.6 | 3.6; 4.2 | 3.0; 3.8 | 87; 93 | 0.41 → 0.00 | 0.82 → 0.00 |

These are the bytes for each key that a worker has read, at 50 workers and 40 reads a write, for the small and then the large data. Every design adds the cells, and pull has only those.
A pushed answer points to its cells' texts, where a checked one has a copy.

| Shape | Push | Check, **Weir** | Choose | Cells | Cells, with homes |
|---|--:|--:|--:|--:|--:|
| `count` | 166; 170 | 127; 131 | 127; 131 | 135; 138 | 136; 136 |
| `ranked` | 290; 585 | 408; 1,126 | 326; 911 | 1,297; 3,998 | 1,254; 4,082 |
| `merge` | 909; 951 | 2,207; 2,223 | 2,208; 2,223 | 886; 1,293 | 12,700; 8,908 |
| `ranked-merge` | 678; 683 | 1,280; 1,283 | 1,251; 1,279 | 286; 225 | 1,803; 533 |

- **Not pushing to feeds was right.** Without homes, push costs 1.5 to 100 times what Weir's design does, and more with each step in data, workers or writes. Choose gains little there: it still computes half to 99% of the reads.
- **For a ranking, the argument against choosing was wrong.** A push spares the computation, and not only the check. At 50 workers Weir computes 37% of the reads of `ranked`, and 82% at 4 reads a write,
  where choose computes 10% and 19%. In the model that saves only a tenth or a fifth of the time. It should save more in Weir, but has not been tried. Homes bring the share to 2% and 10% with no new operator.
- **A feed's cached answer is nearly useless.** Most feeds merge some hot list, so without homes 84 to 99% of their reads are computed anyway. Yet the answers are 59 to 85% of the memory, and often double the model's time.
  Weir's time is in its evaluator, so not keeping an answer that is seldom hit would gain it memory, and little speed.
- **Grace does nothing for these shapes.** It spared at most 1% of the reads. By our estimate of Weir's fuel it lasts about as long as the gap between two busy entries, and a session's floor soon passes the old answer.
  Even 50 ms with no floors spared at most a tenth of a feed's reads without homes, and up to a third with them. Grace is for answers that cost milliseconds, and the model has none.
- **Homes are the cheap way to spare packets.** At 50 workers on the large data they take a read from 0.4–0.9 packets to 0.04 or fewer, since most lookups are for the key's own rows, even a feed's. They must be the client's
  doing: forwarding a read costs two packets, which is more than it saves. They also load workers unevenly. The busiest of 50 had 2 to 3 times the mean on the feeds, 3 to 4 on `count`, and 6 on `ranked`, which has only 300 topics.
- **Those packets are nearly all for cells that a worker has never had.** After 90 s without homes, a read of the large data takes 0.27 packets on `count` and 0.04 to 0.07 on the others. A site too large for memory would
  stay nearer the table's figures. Dropping a cell after 48 unread patches costs at most 0.001 lookups a read, so that limit can stay.

## What is cached is the statement

Not the view's key. A read's own `ORDER BY ... LIMIT`, its filters and a join to one more row then cost nothing on a hit, and shrink a miss. The price is
that two different statements on one key are two answers. They share their cells, which is where the round trips were. An answer is named by a hash of its
physical plan, so a schema change that leaves the plan alone leaves it cached.

## How an answer knows that it is out of date

- *A fixed table of version numbers, by a hash of the key.* This was the plan, since it needs no memory for each cell. On paper it failed: 50,000 writes a
  second touch some 250,000 keys, so with 262,144 slots an answer of 50 cells is falsely invalidated every 20 ms. It also needed a flag and two more rules
  to tell a change beyond a cached head from one within it.
- *A shared word for each version of a cell,* chosen. It is exact. An evicted cell ends its version, so eviction needs no rule of its own. The word was at first behind a counted pointer, and is
  [now a slot in an array](the-cost-of-a-fill.md#a-version-is-a-number).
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
  152 µs, together with dropping two tests that a ranking already implied. A row is an allocation at every step, which [has since been changed](the-cost-of-a-fill.md).
- Copying a page's other columns into its ranking would spare 20 lookups. It was rejected unmeasured, since every like would rewrite and broadcast a whole post. For a title of 40 bytes, the prototype
  later found it worth having. On `ranked`, at 50 warm workers, it took a read from 0.04 packets to 0.001 and more than halved the cells, while a write's changes grew from 20 bytes to 58. Weir sends the old row
  too, so it would add twice as much.

## What is worse than before

- **A view that reads `now()`** is computed on a miss and is true at one position. The first design kept such windows incrementally. A short list costs
  little, but a ranking of the last hour's votes reads that hour's votes. The way out is a stored table whose edge is moved by entries in the log,
  which has [since been built](windows-of-time.md) for counts and sums.
- **An aggregate over a many-to-many join, or a key that leads to no index,** is also computed on a miss. A notice says so.
- A hit prints its rows again. That made a pipelined hit on a page nearly four times as dear, until it did so without unpacking them. We had feared the lock below, and the profile does not show it.
- All hits on one answer take one lock. The first design kept a copy for each thread.
