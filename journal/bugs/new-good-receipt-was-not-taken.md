# Voters that had lost nothing did not go on by their receipts

**Status:** fixed

**Found by** a test of real processes, in 2 runs of 48 on a busy machine: all voters were killed and restarted while a worker was down, and they waited for that worker.
An independent audit saw writes stop after a voter was killed soon after a restart, with another away. Nothing was lost.

**Causes.** Each made a whole line of lives look broken. The first two fit the two reports, and each fails a test every time.

| Cause | Fix |
|---|---|
| A voter that is reading its disk refuses calls, and a survey took that for release 0.3. It asked again in the old form, which names a life and no line. If the voter had started by then, it noted a stranger | A voter with a good receipt never asks in the old form. A new line has the number of its first life, so that form names it too |
| A life that was admitted by a farewell or a survey voided its receipt, and a timer made it good again, once the life had applied the raise to format 4. In a young cluster that takes a leader | One write admits a life and renews its receipt. A good receipt shows the format by itself. The raise renews it before it shows as applied, and `weir init` waits until every voter has applied it |
| Such a life also forgot its line's visits, so it was no witness for a voter that stopped just after it | It keeps them if the same survey shows that its line is whole |
| A truncation, a new base or the end of a farewell reached the disk before the receipt. After a kill in between, the disk seemed to have lost a promise | The receipt names each such state before it is written |
| A voter that started removed the receipts that had not been written for 10 minutes, that of a paused voter too | A running voter has a lock on its file |

A worker likewise took a starting voter for one of 0.3, and offered it no entries for a round. From format 4 it no longer does.

On real processes, the test failed in none of 300 runs after the fix. The audit's scene, with a shorter pause, failed in 18 runs of 25 before and in none of 25 after. All ran on a very busy machine.

**Wrong guesses.** A kill between an append's sync and its receipt is harmless, since the disk may have more. And the cluster did have format 4, since `weir init` waits for that at the leader.

**What stays.** A voter that has *rebooted* while the log still begins before the raise has a receipt only once it has applied that, a few milliseconds after it hears of a leader.

The log now says why a voter has no receipt, and why one is not enough (`recovery/doubt.rs`).

**Tests.** The first four in `crates/log/tests/simulation/receipts.rs`, which kill or start a voter at each step. `a_receipt_stays_good_while_the_disk_takes_a_promise_back` in `crates/log/src/voter/tests.rs`, and the test in `receipt/file.rs`.
