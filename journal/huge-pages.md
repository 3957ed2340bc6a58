# Huge pages, while there is room

**Problem.** A fill follows pointers all over its cache, and in a virtual machine each miss of the TLB walks two sets of page tables. Huge pages [had gained 10 to 40%](the-cost-of-a-fill.md#huge-pages) on caches of a gigabyte.
They went with [the change of allocator](bugs/new-gaps-in-the-heap-pass-memory.md), because one live block keeps 2 MiB resident, and the kernel fills in again the gaps that are given back.

## Options

- *Always.* What the kernel fills in is neither live nor known to the allocator as dirty, so nothing can return it. Caches go by the resident size, and would stop growing for good.
- *Collapsing ranges that are nearly full,* with `MADV_COLLAPSE`. It wastes nothing, and works for a cache that is at its limit. It needs Linux 6.1, a scan of the heap, and a copy of every page. Not built.
- *jemalloc's own allocator of huge pages.* It returns memory on its own schedule, where a node near its limit must do so at once. Not tried.
- **Only while there is room to spare.** The thread that measures the process allows huge pages while the caches could still grow by 96 MiB and a 64th of `--memory`. Below that it refuses new ones, and returns free pages before each look, as it always did. Chosen.

So huge pages never take room that a cache could count on, and a node of 128 MiB never has any. A cache that has filled its node keeps those that it has, but for the ranges where memory is returned.
With room to spare, free pages are no longer returned ten times a second, which would split the huge ones. That was 0.7 to 0.9 µs a read.

## Measured

**No gain could be shown.** On the hard site at scale 1, with no writes and 70,000 reads a second, a read took 75, 77 and 77 µs with huge pages, and 74, 74 and 74 with `MALLOC_CONF=thp:never`, in alternating runs.
A worker had only about 200 MB there, half of it in huge pages, and the machine had three times more work than cores. They stay on the strength of the earlier runs, whose caches were five times as large. At scale 2 with writes, at 40,000 a second, it was 166 and 156 µs with them, and 164 and 173 without. That wants repeating on a quiet machine.

A fault now clears 2 MiB. While the caches' tables were doubling, that was 1.3% of one profile.

## Side by side

Two clusters of the hard site then ran at once on the same seven cores, at scale 2 and 16,000 reads a second each, so that both had the same noise. The second run swapped their places.

| µs a read | With | Without |
|---|--:|--:|
| Huge pages for the heap | 166; 162 | 208; 169 |
| Huge pages for the code too, by copying it at the start | 187; 170 | 175; 154 |

Huge pages for the heap gained 4% and 20%, and stay. In the first run the two clusters did not start together. Those for the code **lost** 6 to 10%, perhaps because seven processes then have a copy each in the processor's cache. That was a preloaded library, and was not kept.
