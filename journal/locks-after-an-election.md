# Whom a new leader waits for

**The problem.** Locks live in the leader's memory, and workers reclaim them after an election. The leader waited a second for that, on the argument that a commit whose locks were lost is refused anyway.
But a session acts on an advisory lock without committing, and [two held one for 7 s](bugs/11.9-new-leader-gives-locks-away.md). A silent worker must be given a whole lease of 10 s.

## Options

| | Why not |
|---|---|
| Hold everything until each worker has been heard from | The loss of a zone, or an election beside one dead worker, would stop all writes for 10 s, though nobody had a lock |
| Hold only advisory locks | Safe, but a pause of 2 s during an election would still fail transactions at `READ COMMITTED` |
| Trust a lock for only a second | Every slow election would end the sessions that have advisory locks |
| Put each lock in the log | An fsync for each: see [row locks](row-locks.md) |
| **Put in the log which worker has locks in which table** | Chosen |

These were argued, and only the last was built.

## The design

An entry may carry a *note* of workers and *areas*: a table, or advisory locks as a whole. The notes are restated each second, so a voter needs only the last second of its log to know them, and an unused area drops out within two.
A new leader grants and admits nothing in the areas of a worker until that has had the answer to its claims, has said that it has no locks, or has been silent for a lease. With no notes, as in format 2, every worker that is up may have any lock.

The first plan was to grant at once and note in the next entry, with the old second of grace for locks that had missed it. That is unsafe over two elections: the first leader admits a write in an area that was never noted, and the second gives the lock back.
So a request waits until its note is committed. That is one commit of the log after a pause, and nothing under steady load. In return an election holds up no other table at all.

At first an entry that revoked did so for all workers, and a worker that stopped stayed in the notes. Both cost more than we had guessed: now a revocation [names its worker](bugs/new-revocation-names-no-worker.md), and a worker [ends its lease](bugs/new-orderly-stop-holds-up-writes.md).

## Why a worker that dies with the leader costs a whole lease

Writes to the tables in that worker's notes stop for 10.5 s. The goal was 3 s. With these three rules, that cannot be had:

1. A lock is granted from the leader's memory, with no round to the other voters.
2. A lock is not given away while its holder may believe in it.
3. A worker keeps its locks through a pause of up to 8 s.

Suppose that a new leader grants row `r` of such a table after 3 s of the worker's silence. Take a second run, which differs in two things: just before it died, the old leader granted `r` to that worker; and the worker is paused, not dead.
By rule 1 that grant left no trace at any other node, once the table was noted. So the new leader sees the same in both runs, and grants `r` in the second too. By rule 3 the worker wakes at 6 s and believes in `r`, which breaks rule 2.
A write of `r` without a lock is the same case. The scene `leader-dies-with-a-worker` plays both runs: the rival waits 6.1 s for the paused holder, which commits, and 10.5 s for the dead one. Another table is written within 3 s in both.

| To give up | Would cost |
|---|---|
| Rule 1 | A round to a majority for each lock, on the path of every transaction, to shorten a double fault. The rows that the worker really held would still wait 10 s |
| Rule 2, where the worker's port refuses connections | A firewall refuses too, and so does a proxy with no endpoint. A job queue on `SKIP LOCKED` would then run a job twice |
| Rule 3, by a lease of 2.5 s | Every slow election or pause would fail transactions, and end the sessions that have advisory locks |

These were argued. A worker whose process is started again says at once that it has no locks, so under a supervisor the wait is only its restart.
