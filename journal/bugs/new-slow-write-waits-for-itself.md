# A slow write of a few rows was held back by its own precedence

**Status:** fixed

**How it showed.** In the test of [a related bug](new-slow-write-asks-too-late.md), an update of one row that took 8 s a run needed 36 s beside a rival. An update of many rows needed 16 s.

**Cause.** A write of up to 16 rows that loses is run again in the line for those rows. The line submits under its own name, so the log took it for a rival of the precedence that the write had just been given. It waited until that had lapsed, then lost to the true rivals, and began again.

**Fix.** A write that has asked for precedence stays out of lines, and is run again by its session (`write` in `worker/src/writes.rs`).

**Test.** The simulator's scene `slow-write-by-keys`, in its last case.

**Cost.** None known.
