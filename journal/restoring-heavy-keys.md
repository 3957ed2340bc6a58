# Restoring heavy keys under writes

## The problem

After the second restart of all nodes in the [third full run](where-the-time-goes.md#the-third-full-run), each worker restored about 290 heavy keys and computed 650 again. 80% of the rate took 145 s.
The test of a restart had three keys, and no writes after it. These faults were found by reading. Which of them mattered most in that run is not known.

| Fault | Fix |
|---|---|
| Under writes, each key is saved at another position. On meeting an older one, a worker threw away the entries that it had, and read them again. The voters keep them for only about 25 s. After that, one such key cost all that were left | The entries since the oldest key are read at the start, and kept (`owners/saved.rs`) |
| Each key had a flow of its own through all the writes since the checkpoint | The keys of one shape are saved together, and share a flow |
| A key that could not catch up was tried four times, with 1.2 s of pauses. It was then computed, in one of the four places that all others waited for. Their writes grew meanwhile | Only a failed lookup is tried again. All keys are restored before any is computed (`owners/restore.rs`) |
| No checkpoint was written until all those had been computed | It waits only for the restoring |

650 keys with 1.2 s of pauses each, four at a time, take 195 s. **A wrong guess** was that replacing a view had voided other views' keys: a key's hash covers only the tables beneath it.

## Figures

Three workers held 100 or 120 keys of a count over a join, and were killed beside a writer. These are single runs on a machine so busy that the writer's rate varied, so the pairs are not fair. The changes were not measured apart. All answers were right.

| Votes a second that were offered | Private flows' cost, before | After | Keys computed unasked, before | After |
|--:|--:|--:|--:|--:|
| Under 1,000 | 728,000 | 113,000 | 0 | 0 |
| 4,000 | 4.5M | 1.7M | 0 | 0 |
| 8,000 | 12.7M | 1.9M; 0.02M; 5.2M | 2 | 18; 0; 85 |

**So this did not reproduce the full run's loss, and at the highest rate it was worse.** A shared flow was allowed what its keys had cost, plus one key's margin. When it passed that, all its keys were lost at once. It now has each key's margin, so it may spend what the separate flows could. Two more runs at that rate then cost 6.4M each, and computed no key unasked. One of their six workers still lost a batch.

## What is left

- At 8,000 votes a second, following those keys cost more than the twentieth of a core that unread keys may have. Workers dropped them all, so a third of the copies were in no checkpoint. That is [by design](owners.md#heavy-keys), and may have happened in the full run too.
- A checkpoint has room for 16 MB of keys. We do not know whether the full run's 1,000 for each worker fitted.
- A flow that catches up has no far keys, so each write beneath a join takes a lookup.
