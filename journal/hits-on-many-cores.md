# Hits on many cores, and through many connections

**Partly superseded** by [pulling answers](pulling-answers.md). Lanes and each thread's copies are gone.

All figures are of `lanternpost rows --rows hits,connections` on a quiet 32-core machine, the median of three alternating
runs, unless they say otherwise. [performance.md](figures-of-the-first-release.md#single-costs) has every run.

**One core.** A pipelined hit cost twice a Redis GET. The profile was flat but for copying: frames were split off, and a
portal was built, stored, taken and stored again. `postgres/hit.rs` now recognises a read's messages together, and touches
nothing unless the answer is at hand. That took 584,000 hits a second to 756,000. Unnamed statements and simple queries
take the same path, with plans that each thread keeps by their text; they were not measured apart.

**A graph for each core, or shared readers.** Keys are divided among lanes, a graph each, which any thread reads under a
lock. That scaled for spread keys, and not for one. Each thread now copies an answer the second time that it reads it at
one position, and drops its copies when the lanes move. Then connections were also given a runtime for each core
(`05d9371`, removed by `9d4991f`).

| Hits/s on 8 cores | Lanes | With copies | And a runtime for each core |
|---|---|---|---|
| unpipelined | 518,000 | 485,000 | 642,000 |
| depth 32 | 3,637,000 | 5,502,000 | 7,049,000 |
| depth 32, one key | 1,152,000 | 4,976,000 | 4,404,000 |

A runtime for each core wins by a third on pure hits. But every miss, forward and write must then wake another thread. On
the site's own mix (3 workers of 3 threads on 9 cores of a busy machine, one run) its peaks were 90,000 and 113,000 reads a
second, against 132,000 and 127,000. The mix is the job, so one runtime stays. That evidence is thin, and worth repeating.

**Ten thousand connections.** The guess was cache misses. The profile also showed reads on the slow path although every key
was held. The likely reason: the task that proves freshness waited behind 10,000 others at each step, until the proof was too
old. Connections now share 64 tasks for each thread (`postgres/src/task_pool.rs`). The rate against 100 connections went from 50%
to 79%. With more connections than that, one that computes without yielding holds up the others on its task.

**Link-time optimization** (thin) raised a peak of writes from 11,800 to 13,800 a second, in one run on a busy machine. It is
not turned on, because the tests are built with the same profile and each would pay for it.
