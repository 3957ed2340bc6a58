# Writers of a hot row wait in line and share a commit

**Problem.** A write runs on a snapshot, and the log refuses it if what it read has changed. Of all the
statements that increment one row from the same snapshot, one wins. So a row takes one update per round
trip, and each of n writers submits about n times.

**Options.** Only the last was built; the others were argued.

1. *Recompute at the leader.* No conflicts, but the leader would need rows and the executor, and it is the
   one node that cannot be scaled.
2. *Send the statement to the row's home.* No conflicts between workers. But if the home dies, the gateway
   cannot tell whether the statement was submitted, so one worker's crash gives `40003` to clients of all.
3. *A lock for each row at the gateway.* Ends the storm, and still gives one update per round trip.
4. *A line for each row at the gateway, run as one transaction.* The first writer claims the rows that it
   changes. Those that come meanwhile run in order on one snapshot, each behind a savepoint, and commit
   together. Workers still race each other, but for a line at a time.

**Measured.** Three voters and three workers of one thread on loopback, a release build, closed loop, one run
of 3 or 4 s each. The machine was shared and overloaded (load 75 on 32 cores), so read these as rough.

| `UPDATE t SET n = n + 1 WHERE id = $1` | Updates/s | p50 | p99 |
|---|---|---|---|
| one row, one connection | 334 | 1.7 ms | 12 ms |
| one row, one connection on each worker | 232 | 11 ms | 39 to 50 ms |
| one row, 100 connections on each worker | 11,700 | 22 to 25 ms | 65 to 80 ms |
| 100 rows, 100 connections on each worker | 12,100 | 18 to 21 ms | 79 to 95 ms |

**Fairness.** Rival lines set off from the same entry, so the worker nearest the leader would win every
time. A line that has just won therefore pauses, at random, for up to two round trips, and one that has lost
twice not at all. With that the three workers got 3,799, 4,198 and 3,698 updates/s. It was not measured
without the pause, nor with workers at different depths of the tree.

**A mistake, caught by reading.** The first draft gave up a claim when the log answered. But the answer can
outrun the stream, and then the next writer starts from a snapshot that is sure to lose. The claim is now
held until the commit has come down the stream.

**Pipelined writes** use the same means: consecutive lone writes of one connection run in order and commit
together. At depth 64 on distinct rows, one connection went from 512 to 11,520 updates/s. On ten contended
rows such groups mostly lose, and the writes go one by one.

**What is left.** Simple updates have since been [left to the leader](redoing-at-the-leader.md). For the rest, one worker wins each round, so a hot row's latency should grow with the number of workers that
write it; at 200 workers option 2 may be needed after all. Transactions of several statements, and statements
that change more than 16 rows, join no line. What keeps them from losing for ever is [precedence](precedence.md).
