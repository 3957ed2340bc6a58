# The voters go on with proof, or are forced

**Problem.** Recovery weighed folder marks, receipts, last contacts, a watermark and counts of joins in four places, and [went on with a warning](vouching-for-the-last-writes.md) on a part of a proof.
Independent tests lost acknowledged writes [by that warning](bugs/20.2-part-of-a-proof.md), and by [a receipt that no rule looked at](bugs/20.3-receipts-showed-a-loss.md).

**Design.** One pure function takes all the evidence, and answers `Complete` or `WaitForForce` (`log/src/voter/recovery/proof/`). Its test goes through 119,700 combinations.
A proof has a *basis*: most voters' own folders, the word of every worker, or every voter's receipt. [Copies of the log that each commit has waited for](holders.md) came later, as a fourth.

Receipts were not a basis at first. One voter and one worker on old copies, beside two workers with every row, then waited to be forced, where release 0.4 had healed. But a leader notes each write in its receipt before it acknowledges it. A worker that has stopped could at first bear the receipts out. An independent test then lost writes that the voters had made in other folders after that stop, so the worker must have kept running.

| Question | Options, all argued | Chosen, and why |
|---|---|---|
| Some workers kept running, and others crashed | Go on, since a running worker lacks at most milliseconds. Or wait | Wait. A verdict can reach the gateway that crashed before its entry reaches anyone |
| One voter has its own folder | It goes on alone, and finds no majority. Or it waits like the others | It waits. All voters then give the same reason |
| A receipt shows that the disk has gone back | Wait whatever the workers say. Or treat the folder as a copy | As a copy. The last synced entry has often reached no worker and has no rows, so workers that kept running would otherwise never be enough |
| Every folder is a snapshot of a cluster that was stopped cleanly | Believe the workers' records of the stop. Or only processes | Only processes, if a receipt has seen a later write. Idle entries do not count, or a clean stop would never do |

## A clean stop

A voter that stops leaves a token with one other, so that it can start on another machine while the third is away. That [made its receipt useless](bugs/20.7-clean-stop-voided-the-receipt.md) without that witness.
One life could use the token with the witness, and another the receipt with the third voter, and no voter would see both.

| Option | |
|---|---|
| Leave the token with both others | No: each life can still use another of them |
| The token's user always waits until receipts have lapsed | No: 16 s for every such restart, and it would not find a receipt's user that came first |
| Each asks over half of the workers | No: it fails for good when one machine of three is dead and another reboots |
| No token while all three run | Taken. An ordinary stop is then just like a kill |
| Each visits all workers that were up or waits 16 s, and needs one that kept running | Taken, for the rest. It is the rule that epochs already follow |
