# What following a write costs, and why it collapsed

**Partly superseded** by [the rule of upkeep](the-rule-of-upkeep.md), which replaced rent, and by [far keys](far-keys.md).

**The problem.** Each worker paid 62 µs for every write of the cluster, against a goal of 2 ([hints](hints.md)). Worse, four workers collapsed at 4,000 writes a second beside as many reads: the median read took 6 s.

All runs are single, on 6 or 7 cores of a machine with a load of 60 or far more. **One binary gave 186 µs in one run and 128 in another,** so trust the counts and the collapses, and no difference in time of under a half.

## Where the time went

A timer around each operator, for one run, showed about 230 nodes at work on every worker, and the same ones on all. A join cost 1 to 7 µs for each row beneath it as soon as it held one key, and many held only a few.
A third to a half of following was the operators, a fifth to a quarter their lookups, an eighth patching, and a fifth *private flows*, which move one key from one position to another.

In the collapse, private flows were over half. A fill that has waited reads at an old position, where a busy cell has no version. The key was then carried back over all the writes in between, at any cost, so more fills waited.
On twelve real machines under overload they were three quarters.

## What was built

| | Does |
|---|---|
| Gates | The test for a cell is pushed down the graph to a table's digests, so a refused row is never decoded. Before, only groups of a table had that. |
| An arena | Rows take no allocation and no count of references, and changes are taken 32 to a task. |
| Floors | A row that is below a ranking's last both before and after makes no patch. |
| Fewer lookups | A list of referrers also gives their rows. A ranking that has all its groups gives a group's old row, and one of groups of a join keeps all if they are about a thousand. |
| Rent for each cell | A cell pays for all the work on its key. A copy is worth only a recall, so a key that is mostly written stays only at its home. |
| Stricter rent for operators | Making a cell is no longer a saving, hits count by their number, and a debt doubles with each vain try. |
| Past versions | A dear cell keeps up to 512, so that a late fill needs no private flow. |
| Bounded private flows | One is refused beforehand if it would cost more than its key, unless a heavy key is being taken from its keeper. All run only over the entries in which the follower tested that key. |
| Patience | The wait for an operator, or for hints, goes by the usual one. Lanes go by the cost for each second, and not for each batch. |
| Cheaper rehearsals | They go by the gateway's own keys, and leave out the operators that add no lookup. |

## Measured

`SCALE=2 CORES=7 THREADS=2 scripts/site --rate 3200 --reads-per-write 0.4 --writers 256` offers 8,000 writes a second to four workers. Each row adds to the one above, and has other changes to Weir too.

| For each write, on all workers | Read p50; p99, ms | Following, µs | Lookups | Cells patched | Left behind, a second |
|---|--:|--:|--:|--:|--:|
| Before | 4,784; 9,896 | not profiled | 6.0 | 3.3 | 382 |
| Gates, arena, floors, past versions (`b0fa79ed`) | 4; 44 | 206 | 1.7 | 6.6 | 179 |
| Rent for each cell, listed groups, more yields | 90; 2,638 | 286 | 4.6 | 4.5 | 737 |
| Patience, lanes, refusing private flows (`ac8cc62d`) | 5; 24 and 9; 120 | 186; 128 | 2.1; 1.5 | 6.1; 4.4 | 15; 157 |
| Tested keys, stricter rent (`cf39d16e`) | 3; 35 | 126 | 1.3 | 5.1 | 15 |

By themselves, at `ac8cc62d`:

| | Following, µs | Lookups | |
|---|--:|--:|---|
| Without the new gates | 117 | 1.5 | **No gain is shown.** At 20,000 accounts most keys are held, and a later test drops the rest. Large data was not tried. |
| Without floors | 152 | 2.0 | Within the noise. |
| With hints | 157, and 79 at the gateway | 0.7, and 0.7 there | So four workers still go without. |

The other changes were not measured alone. On 16 workers at 1,500 writes a second, a worker's part went from 62 µs to 50, and hints from 191 to 104. The gateway's lookups fell from 1.3 to 0.4, and each worker's rose from 0.10 to 0.13.

## Wrong guesses

- **That allocation and dispatch were the cost.** The allocator was 4%, and with the arena the operators took about as long as before at 2,500 writes a second. An entry brings an operator one or two rows, so its plan and its cells are probably out of the processor's cache.
- **That yielding more often was harmless.** The follower then had less of a thread, and passed its fixed 4 ms. Operators were left behind in dozens, each redid the counts beneath it, and larger batches brought more lanes, which did so too. That is the third row.
- **That an allowance bounds a private flow.** It was checked after each 512 rows, so a flow that was to give up cost more than its key anyway.

## Argued, and not built

- **Digests of the touched keys in the entry.** A hint already carries a story's author and topic, in fewer bytes than a digest for each operator, and needs no further proof that it is current.
- **Operators that catch up only when read.** A session never goes back, so nearly every read would start a flow, which shares no work with the others.
- **Keepers by operator, and not by key.** Only that would spare most workers an operator altogether, and so approach 2 µs. But one worker would then lead the computation of all its cold keys.

The simulator catches a planted bug in gates (two), floors, listed groups and tested keys. It did not reliably catch three others: a narrow row taken as whole, a group learned behind a gate, and a group below a floor taken as absent.
The operators' own test against recomputation now plants those three, and catches each with fixed seeds.
