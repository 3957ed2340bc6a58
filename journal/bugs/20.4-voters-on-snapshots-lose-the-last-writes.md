# Voters on snapshots lose the last writes after a crash of all

**Status:** open

**Found by** an independent test of the manual's caveats.

**How it showed.** All nodes lost power under writes. Two voters of three came back on snapshots, and the third had been down. The cluster was healthy, gave no warning, and lacked the last acknowledged rows: about 100 ms of them, or 3 s when the workers' disks were too tight for a copy of the log.

**Cause.** A worker syncs its copy of the log every 100 ms (`log/src/stream/copying.rs`), and no commit waits for that. The reboot takes the voters' receipts, so no disk shows that anything is missing.

**Fix.** None has been tried. A commit could wait until a worker has saved its entry, or at least its position, at the cost of a second sync in each commit.

**Test.** `tests/known-bugs/voters_on_snapshots_lose_the_last_writes.py`, which is expected to fail.
