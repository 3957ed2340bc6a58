# One allocator, which gives memory back soon

`--memory` is a promise about resident memory, and the first run of Lanternpost at `--memory 128MiB` broke it: workers peaked at
about 200 MiB with one thread, and 300 MiB with five. The budgets of the parts added up to less, so some of it was the allocators'.

Measured: three workers of one thread, scale 5, loading and then 10 s of closed loop; the highest resident size of each worker.
One run each on a busy machine, so the read rates of these runs say nothing.

| Rust | RocksDB | Freed pages are returned after | Peak, MiB |
|---|---|---|---|
| mimalloc | glibc | 1 s (the default) | 188 to 210 |
| mimalloc | glibc, one arena | at once | 139 to 162 |
| mimalloc | mimalloc | 1 s | 153 to 165 |
| mimalloc | mimalloc | 10 ms | 143 to 158 |
| mimalloc | mimalloc | at once | 139 to 158 |

One allocator with 10 ms won: it is as small as returning pages at once, without a system call for every page that is freed and
needed again (argued, not measured). jemalloc was not tried then. It has since [replaced mimalloc](bugs/new-gaps-in-the-heap-pass-memory.md) in a node, since it leaves fewer gaps.

That was still over the bound (see [one pool of memory](one-pool-of-memory.md) for the sequel). About 27 MiB is the program's own pages, which the division of `--memory` allows for, and 33 MiB
was the state of whole views, which it does not: that state was not evictable, and grew with the data.
