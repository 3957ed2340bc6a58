# A restart of most voters waits for a worker that is down

**Status:** fixed for processes that restart, by [receipts](../receipts.md). After a reboot it is the price of [14.3](14.3-old-log-passes-known-workers.md), and `weir forget` ends the wait.

**Found by** a review of the tests that had to change for that fix. One worker of three is killed, and the voters restart on intact disks. Nothing is served until that worker is started, even empty, or recovery is forced.

**Cause.** The silent worker may be the only one with the last acknowledged writes, if the voters are on old disks.

**Why a reboot must wait.** Take a voter V, workers A, B and C, and two runs.

1. C dies at time T. V loses power then, and starts again at U.
2. V's volume is snapshotted at T, and A and B are cut off from V and C. A write through C is acknowledged. C is paused, and at U, V starts on the snapshot, within reach of A and B.

V, A and B see the same in both, since [a folder's mark](../telling-a-copy.md) comes back with a snapshot. If they go on in run 1, they lose in run 2 a write that a known worker has.

Run 2 is ruled out only if no write is acknowledged until most workers hold it, or at least its position, durably. That makes the workers voters: each write would wait for their disks, and the last worker of three could take none.
It would trade a wait after two faults for a stop after two others, and would still lose the write if A and B were restored along with V.

**Test.** `voters_wait_for_a_worker_that_is_down_only_after_a_reboot_and_until_it_is_forgotten`, in `crates/weir/tests/voters.rs`.
