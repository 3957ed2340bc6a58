# Rows that joins fetch ahead take a small worker past `--memory`

**Status:** open

**How it showed.** In an independent audit, a storm of costly misses took a worker of 128 MiB to 134. That was before [running statements were counted](new-crowd-of-statements-passes-memory.md) and the [allocator was changed](new-gaps-in-the-heap-pass-memory.md), and the same storm has since stayed within 121.
But 250 clients that each join 500 keys to lists of 12 KB still take it to about 135. And open cursors over a join keep what it has fetched: about 530 of them took the worker to 200 MiB, and it was still growing.

**Cause.** When a join by lookups has to wait, it starts the lookups of its next 24 to 1,024 rows too (`Probe::look_ahead` in `exec/src/cursor/join.rs`). It counts 1 KiB for each, and nothing if that comes to 16 KiB or less.
Each can hold 16 KiB of rows, since a cursor leases only what is more than that. The answers of a round are leased together when they arrive, but only until the next slice begins.

**Fix.** None yet. These were tried, one run each at 128 MiB, and undone.

| Change | Storm, MiB | Cursors, MiB | Why it was not kept |
|---|--:|--:|---|
| None | 127 to 136 | 200 and growing | |
| Look only one row ahead | 95 | 134, with 1,600 open | Not enough, and a join would make a round trip for every two rows |
| Count 16 KiB for each lookup | 107 | 96 | Every join that misses would lease 400 KiB or more, however narrow its rows, and its rounds would be an eighth as long |
| Keep a round's small answers on a lease until the next round | 116 to 128 | 97 | Not enough. The last round also stays counted after its rows have gone, so a statement that fits today could get `53200` |

**What is left to try.** One running count for each evaluation, of all that its cursors hold, in place of the free 16 KiB of each. It must cover rows that came from the cache too, which may drop them meanwhile.

**Test.** `tests/known-bugs/joins_fetch_past_memory.py`, which is expected to fail, shows the cursors.
