# Minutes of mixed work took a small worker past `--memory`

**Status:** fixed

**How it showed.** Under an independent audit's ordinary load, workers of 128 MiB grew for minutes, to between 126 and 148 MiB, and refused statements for lack of memory. About 40 MiB of that is the program. The load is
`tools/audit/audit.py WEIR --rows 8000 --memory 128 --workers 3 --seconds 400 --without faults lasting scenes`.

**Cause.** There was no leak. With 21 MiB of live blocks, mimalloc kept 56 MiB of pages, and the gaps were in every size of block up to 64 KiB. One live block keeps a whole page, of 64 or 512 KiB, and
what outlives a burst is scattered over the pages that the burst took. No lease counts those gaps. The caches also kept an eighth of the pool however large the process was.

**Fix.** A node uses jemalloc, with one arena for all threads (`weir/src/allocator.rs`). Its pages are of 4 KiB and up, and it fills the oldest first. The thread that measures the process gives free pages back before each look.
And while leases are refused, the caches' floor sinks, in about 20 s, to a sixty-fourth of the pool. That alone had left the peak at 130 to 137 MiB.

One run each, of lightly optimized builds on a busy machine:

| Allocator | Seconds | Peaks of three workers, MiB |
|---|--:|---|
| mimalloc | 160 | 118 to 122 |
| mimalloc, built with pages of 16 KiB | 240 | 115 to 121 |
| The same, and the program's code is unmapped each second | 240 | 113 to 118 |
| jemalloc | 400 | 99 to 102 |

Fully optimized, mimalloc peaked at 126 to 131 MiB in 300 s, and jemalloc at 99 to 108 in 400 s. With jemalloc nothing was refused for lack of memory, and the size stayed near where the caches begin to yield. No allocator that cannot move blocks rules gaps out. The simulator still uses mimalloc.

**Test.** `crates/weir/tests/sessions/crowding.rs`, `a_few_blocks_that_outlive_each_burst_leave_room_for_a_query`. For the floor, `crates/types/src/memory.rs`, `a_cache_loses_its_floor_to_a_lasting_excess_but_not_to_a_burst`.

**Cost.** No node has [huge pages](../the-cost-of-a-fill.md#huge-pages) any more, which had made feeds over a large cache 10 to 40% faster: the system would fill in the gaps that jemalloc gives back. Threads share the locks of one arena.
On the small site at scale 2, with this fix and [the count of running statements](new-crowd-of-statements-passes-memory.md), a read took 30 to 45 µs of the processor where it had taken 26 to 35: about 15% more, over four runs each on a busy machine.
On a worker of 128 MiB, 300 or 800 clients that read and write ran 10 to 30% fewer transactions, in four pairs of runs. The build runs jemalloc's `configure` and `make`. All of this was measured on x86-64. On aarch64 jemalloc is built with pages of 64 KiB, to suit any kernel, and should leave more gaps.
For a kernel with pages of 4 KiB, build with `JEMALLOC_SYS_WITH_LG_PAGE=12`. A worker that stays near its limit has more misses.
