# A thousand statements at once take a small worker past `--memory`

**Status:** open

**How it showed.** On a worker of 128 MiB, 1,152 clients each began a query and read nothing. It took 158 to 228 MiB. With 300 such clients it stays within its memory, if their texts have under about 80 words. With texts of 700 words, 256 clients took it to 191 MiB. With 600 that read rows of 200 KB it took 134.

**Cause.** A running statement holds about 100 KiB on no lease: its future, its plan, the first 16 KiB of each lease, and a tree of up to 1 MiB by its estimate. A connection is counted at 12 KiB.

**Fix.** None yet. One attempt held new statements back while the process was near its limit and 64 were running, and disconnected stalled clients meanwhile. It still reached 135 to 155 MiB, since statements grow after they start and those that wait take memory too,
and the silent clients made other statements wait for 20 s and fail. It was undone. To count each connection at its worst would refuse most of the idle ones that a worker holds today.

**Test.** `tests/known-bugs/crowd_of_statements_passes_memory.py`, which is expected to fail.
