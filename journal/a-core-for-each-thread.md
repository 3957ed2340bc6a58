# A core for each serving thread

**Problem.** With four workers on eight cores, most long waits of a serving thread were behind another worker's. Linux tends to wake a thread on the core of whoever wakes it, and on loopback that is often a peer.
Both then take turns of a tick, which is 4 ms.

## Options

The hard site at scale 1, with no writes, at 100,000 reads a second on 8 cores. The threads were set from outside. One run each, on a busy machine.

| | Read p99, ms | µs a read |
|---|--:|--:|
| Left to the kernel | 5.3; 2.1 | 52; 53 |
| Each worker on two cores | 4.9 | 48 |
| Slices of 0.3 ms, by `sched_setattr` | 21 | 52 |
| **Each serving thread on one core** | 1.5 | 45 |

Five earlier runs that were meant to compare these had changed nothing, by a fault of the script. Their p99s were 3.7 to 61 ms, which shows how little one run says.

A flag that names the cores would help only those who read about it. Pinning thread *n* to core *n* would put the workers of a machine, and of every container on it, on the same few cores. So (`weir/src/cores.rs`):

- A thread is pinned only while it is busy, and first to the core that the kernel has chosen for it.
- Workers claim cores from each other by binding the name of an abstract socket, which ends with its process.
- A thread that waits for its core for three quarters as long as it runs gives it up for two seconds. That covers the programs that claim nothing.

## Measured as built

**No gain could be shown,** on a machine with three times more work than cores. At 70,000 reads a second, in alternating runs, p99 was 5.8, 5.1 and 5.0 ms pinned, and 4.5, 4.6 and 5.1 with `WEIR_UNPINNED=1`.
A read took 75, 77 and 77 µs, against 71, 79 and 69. At scale 2 with writes, at 40,000 a second, p99 was 62 and 6.4 ms pinned, and 6.3 and 10 unpinned, at 166 and 156 µs against 158 and 152. Both runs that had a second of long waits were pinned, one of them without huge pages. Threads may have been giving their cores up there. It is kept for the first table and the diagnosis, and wants repeating on a quiet machine.
