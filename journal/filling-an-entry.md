# Fuller entries, and fewer fsyncs

**Problem.** [An entry costs](the-cost-of-an-entry.md) the voters about 1.9 ms however little it holds, and three tenths of that is their fsyncs. At 2,500 writes a second it held four or five.
On a quiet machine four clients took 2.2 ms a commit, which is about two commits' time.

All figures but those called quiet are from `pgbench` on four workers of two threads, for 2 or 3 s. The other cores were overloaded, and the shared disk took 0.2 to 3.4 ms for an fsync.
**Times there differ by a third between runs of one binary.** Counts are steadier.

## An entry waits for the clients of the last

Clients that each wait for their write fell into two groups. One group's writes arrived just after an entry had left, and waited for all of it. The next entry now waits up to half a millisecond, and a timer's rounding,
for as many writes as the last one answered (`log/src/voter/next_entry.rs`). One that would overlap an uncommitted entry waits 2 ms, not 1.

| Two runs without; two with | Entries a second | Writes a second | Latency, ms | µs on all nodes |
|---|--:|--:|--:|--:|
| 4 clients | 355, 460; 274, 294 | 498, 706; 474, 546 | 8.0, 5.7; 8.4, 7.4 | 3,283, 2,512; 3,142, 2,288 |
| 32 clients | 438, 472; 318, 348 | 3,328, 3,834; 3,620, 4,260 | 9.6, 8.3; 8.8, 7.5 | 803, 638; 689, 512 |
| 2,500 a second | 519, 592; 365, 392 | | 8.8, 6.8; 8.4, 6.8 | 1,145, 1,041; 1,015, 922 |

So there are three tenths fewer entries, and a write costs about a tenth less. With four clients on that disk, no gain in latency showed.

## Ready sessions share a message

The runtime runs a woken task next. So the task that sends to the leader ran right after the first session of a burst, and sent one draw or one commit. It now lets the ready tasks go first.
By itself that took ordered ids from 63% and 69% of the rate with `CACHE` to 85% and 80%. Allowing one call of draws at a time, not four, gave 79% and 72%, and was not kept.

## A spare follower

A commit needs one follower of two. The other now gets a batch every 40 ms, or at once if an entry is late (`log/src/voter/followers.rs`). The followers' threads switch 7 times for an entry, not 13,
and at 2,500 writes a second they took 129 µs for a write, not 193.

As first built (`959f6c4`) that was always so, and it was a loss on an idle cluster. A commit then waits for two given disks, and not for the quicker two of three. A hot row fell from 279 and 222 transactions a second to 205 and 154,
and on a quiet machine from 461 and 457 to 395 and 434. Now there is a spare only while entries are at least 2 ms apart, because the workers are busy or many.

## Smaller changes

- **Appends go over zeros,** so that an fsync saves no new length. Alone, an append took 217 µs and 87 of processor, against 281 and 117. When the disk was congested there was no difference, and none showed in a cluster.
  It is kept because this file system has no journal, which makes it the case with least to gain. `O_DIRECT` (228 µs) and `O_DSYNC` with it (255) did no better.
- **A commit hastens its entry** if it releases locks while anybody waits for one. Otherwise a busy cluster's 8 ms between entries would allow a hot row 125 transactions a second. It was not measured under such a load.
- The sequencer sets no timer unless a write is waiting, an insert starts no task to give up its claim, and keys are made from packed values without unpacking them. Each was about 1% of a profile, and none was timed by itself.

## Not built

- **Handing a row's new value to the next holder with the grant.** `SELECT ... FOR UPDATE` would show its client a value that an election can still take back. That is a dirty read, even if the transaction then fails.
- **Spacing entries 4 ms apart at any load.** At 2,500 writes a second it should save about a third of a write's cost. But it would add 2 ms to each write in order to spare cores that are idle.
- **Keeping the leader's tokens for its history.** At the peak the check takes 6.1 µs for a write and the history 2.9. Two thirds of the latter is inserting into large tables, which would remain.
