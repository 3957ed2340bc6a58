# One pool of memory

## The problem

`--memory` was divided once, at the start, and much was in no part. At `--memory 128MiB`, on one worker of four
threads, reading every key of a view took the process to 129 MiB and four scans at once to 204 MiB.
Meanwhile the keys of views could not use the memory that no statement wanted.

## The design

Work that cannot let go takes a lease; the keys of views have the rest, and are woken when that shrinks.
Work whose size is known beforehand (a large message, the tree of a long text) waits its turn instead of
failing, and a message waits in the socket. Leases are estimates, so the binary also reads its own resident
size every 10 ms and tells the pool, which takes the difference from the caches and at last refuses leases.

| Option | Verdict |
|---|---|
| Count in the global allocator | Exact, but blind to what the allocator retains, which turned out to be the largest error. Argued. |
| Leases alone | Deterministic, and what the simulator runs. Every buffer of every library would need one. Argued. |
| Measurement alone | Cannot say whom to refuse, and is late for a burst. Argued. |

## Measured

The worker's peak in `tests/memory.rs`, in MiB, in the dev profile. One run each, on a busy machine.

| | Every key | 4 scans | 4 sorts too large to finish |
|---|---|---|---|
| Fixed shares | 129 | 204 | no higher |
| The pool, measurement, and rounds of pages bounded by bytes instead of rows | 102 | 107 | 137 |
| Leases refused near the limit | 101 | 104 | 124 |
| The same, and the allocator keeps no full pages | 100 | 105 | 120 |
| Instead, each thread returns its freed pages when the process is too large; idle threads end | 98 | 102 | 113 |
| Both, and no reclaiming of pages on free, and more frequent collection | 96 | 100 | 109 |

The wrong guess was that a peak is live data. After the sorts had failed and freed everything, the process
was as large as at its peak: freed blocks sat in the pages of threads that had gone idle, and only a page's
own thread can return it. The last row's settings were not timed, so they apply only below 256 MiB.
Confined to two cores, the same sorts reached 120 MiB.

Lanternpost with 50,000 accounts on three workers, which peaked at 143 to 158 MiB, now peaks at 107 MiB. At that
size the keys are left their floor of 8 MB: the program's own pages and the engine take most of the rest.

## Sessions and voters

Connections, their buffers and prepared statements were at first seen only by the measurement. They now have a budget, which the
measurement cannot shrink: a connection is refused for a reason that an operator can count. Buffers have another, or busy connections
would shut out new ones; a connection that is refused more buffer sends smaller pieces instead. How statements wait for theirs is in [taking turns](taking-turns-at-memory.md).

A voter has no pool. Its history, its cache and the submissions that wait at the leader are each bounded; one that finds no
room stays with its worker, which sends it again.

## Still outside

Texts of up to 16 KiB are parsed on no lease, one at a time on each thread. A frame that a voter is still receiving is on none either.
[Fuel](fuel.md) has the sequel, and [security](../docs/security.md#what-is-not-defended) the list as it stands.
