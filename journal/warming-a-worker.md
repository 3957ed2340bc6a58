# Warming a worker that has just started

**Partly superseded:** [segments](segments.md) have replaced the chunks, and a worker that starts [loads those that it expects to use](warming-segments.md#roles-and-forecasts).

**Problem.** The site held 67,000 reads a second in one run of three, and 115,000 in the others. That run [lost its trials](a-flat-profile.md#what-is-left) before their crash, while the worker that the last trial had killed was cold.
It was easy to repeat. At 60,000 reads a second on seven busy cores, read p99 was 360 and 70 ms with four workers, of which one had served for ten seconds. With three warm ones it was 14 ms both times.
A pool gives each worker the same number of connections, so the coldest sets the tail.

## Options

| | |
|---|---|
| Fill the answers that peers have, as [the first design](what-a-fault-costs.md#a-worker-comes-back-warm) did | Argued. A cold fill takes about 100 µs. Hot keys come back in a second anyway, and what stays missing is the long tail of cells |
| Forward a newcomer's reads to the others for a while | Argued. It would stay cold for as long as it did so |
| Save the keys of cells on disk | Not built. Each would still be fetched, and a new or emptied worker has no such file. It is the only one that helps when all workers start together |
| **Copy a peer's cells, with their rows** (`dataflow/src/serve/warming.rs`) | Chosen. Any copy at a position is as good as any other, so they are kept as if they had been fetched there |

- Cells that have been read again go first, and half of the room is left free. In a cluster of over six workers only those go, since most of a donor's other cells are of keys whose home it is.
- The donor goes through its table in a shuffled order. Both tables probe linearly by the same hash, so in the order of its slots the entries would pile up in the newcomer's smaller table. That was foreseen, and not measured.
- The worker is neither ready nor healthy meanwhile, so that a balancer and a rolling restart wait. That is only for over 32,000 cells, so a new cluster is ready as soon as before.

## Measured

The hard site at scale 5, on seven cores of a very busy machine, without link-time optimization. A worker of two threads copied 692,000 cells in 1.8 s, and 412,000 in 1.4 s, with its catching up.

These are the first four seconds of 20,000 reads a second after a restart, twice for each build. The later build also makes its store resident, which changes no count of lookups.

| | Lookups for a read, at the restarted worker | At the others | Its share of the reads |
|---|--:|--:|--:|
| Before | 7.8; 17.3 | 1.8 to 2.5 | 16%; 5% |
| With copied cells | 2.0; 2.4 or less | 1.7 to 2.5 | 23%; 17% or more |

## When all workers start

Nobody has cells to give then. In the first four seconds a read took 25 to 39 lookups, against 2 a little later. We take that for the heavy keys, which are all computed at once, but did not profile it.

A store that could fit in memory now loads its [chunks](resident-chunks.md) in order, in the background (`store-rocks/src/preload.rs`). Before, each lookup loaded its own neighbours while a client waited.
**No gain of that by itself has been shown.** In one run of each on full cores, the backlog of a cold start was worse with it: read p99 reached 6.9 s against 6.0, and fell more slowly. It can pay only while a core is free, or before the clients come.

The work of a cold start is that of computing the cells in use, about a million for each worker. Only saving their rows would spare it, and that would make derived state something that a disk can get wrong.
