# Hits are answered in place, and their replies go together

**Problem.** On one core hits came at 0.52 of Redis's rate one at a time, and 0.38 when pipelined. The machine was busy, and one binary varied by half between runs of `lanternpost rows`.
So the builds below ran side by side on one core, and a client in C took turns at them, for a quarter of a second each. The figures are medians of eleven turns, without link-time optimization.

| Reads/s: connections × depth | Before | In place | And together |
|---|--:|--:|--:|
| One row: 8 × 1 | 40,690 | 41,705 | 46,807 |
| 32 × 1 | 48,861 | 50,960 | 53,718 |
| 100 × 1 | 38,916 | 47,280 | 47,372 |
| 400 × 1 | 30,033 | 33,083 | 40,196 |
| 80 × 32 | 566,939 | 770,576 | 846,712 |
| A page of 20: 80 × 4 | 38,493 | 50,795 | 56,181 |

## In place

A tenth of our own time was `memmove`: a hit was returned by value and moved into two futures, and an empty portal was moved out twice. Most of printing was in copying a few digits that had just been written.
Now a short answer is written where it is found, a sole integer key skips the general parser, and integers and timestamps are printed into the buffer (`types/src/format/digits.rs`). These were not timed apart.

A query of short literals, such as a pool's `SELECT 1`, keeps its row in its binding and takes the same path.

*Keeping each answer's encoded reply* would make a page nearly as cheap as a row. It was not built: a reply depends on the session's formats, zone and types, and would double an answer's memory.

## Together

For a lone hit our time in the kernel alone was more than all of Redis's, with the same system calls. Redis reads from all ready connections and then writes to all. So a connection now lets the other ready ones go first, once, before it sends.

- **A few clients lose.** As first built, and as measured above, it waited if two others were ready. Eight clients of `pgbench` then took 22 and 21 µs a read, against 16 and 15, though the client in C gained. Now eight others must be ready.
- **A hit must not wait for fills.** It waits only after eight turns in a row on its thread that spent next to no fuel.
- **Nor for 10,000 connections.** It takes its second turn ahead of its task's queue, so at most 64 replies wait on a thread.

## Resizing a block

jemalloc's `rallocx` was 2.2 of 119 µs for a read of the hard site, most of it in looking up a size that Rust had given. A block of up to 4 KiB is now resized by a copy.
With that, fewer lookups in the catalog for each miss, and earlier prefetching of resident chunks, a read of that site took 208 µs against 227. That is one run of two cold, overloaded clusters on the same cores, so it shows little.
At scale 5 and 55,000 reads a second, in runs an hour and a half apart, **no gain showed:** 92 µs before, and 93 after. All resizing took 7% less.
