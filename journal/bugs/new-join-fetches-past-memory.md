# Rows that joins fetch ahead took a small worker past `--memory`

**Status:** fixed

**How it showed.** In an independent audit, a storm of costly misses took a worker of 128 MiB to 134. That was before [running statements were counted](new-crowd-of-statements-passes-memory.md) and the [allocator was changed](new-gaps-in-the-heap-pass-memory.md), and the same storm has since stayed within 121.
But 250 clients that each join 500 keys to lists of 12 KB still took it to about 135. And open cursors over a join kept what it had fetched: about 530 of them took the worker to 200 MiB, and it was still growing.

**Cause.** When a join by lookups had to wait, it started the lookups of its next 24 to 1,024 rows too. It counted 1 KiB for each, and nothing if that came to 16 KiB or less.
Each could hold 16 KiB of rows, since a cursor leased only what was more than that. The answers of a round were leased together when they arrived, but only until the next slice began.

**What failed.** These were tried, one run each at 128 MiB, and undone.

| Change | Storm, MiB | Cursors, MiB | Why it was not kept |
|---|--:|--:|---|
| None | 127 to 136 | 200 and growing | |
| Look only one row ahead | 95 | 134, with 1,600 open | Not enough, and a join would make a round trip for every two rows |
| Count 16 KiB for each lookup | 107 | 96 | Every join that misses would lease 400 KiB or more, however narrow its rows, and its rounds would be an eighth as long |
| Keep a round's small answers on a lease until the next round | 116 to 128 | 97 | Not enough. The last round also stays counted after its rows have gone, so a statement that fits today could get `53200` |

**Fix.** An evaluation has one lease, for all that its cursors hold, be it from the store or from the cache. It grows by each round's answers, and between slices the cursors
are measured and it is set to that (`exec/src/cursor/evaluation.rs`). So a fill that never waits counts nothing. A join asks ahead for as many keys as 2 MiB would hold, going by the last round's
sizes, and for 64 KiB if memory is short. A running count, with a guard in each cursor, was the plan. It would have cost an atomic write for each cell.

**Test.** `open_cursors_over_a_join_stay_within_memory` in `crates/weir/tests/memory.rs`. `what_an_open_join_has_fetched_ahead_is_on_a_lease` in `crates/exec/tests/exec/fills.rs` compares the lease with what the allocator has handed out.
