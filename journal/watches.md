# Notifications and watches

**The problem.** A page that changes had to be polled. A watch should send each change to an answer, cost nothing meanwhile, and share its work with other watchers.
But law 10 says that a cell knows nothing of its answers, which find out that they are outdated only when they are read.

## How a watch learns of a change

Only the last of these was built. The costs of the others are estimates.

| Option | Why not |
|---|---|
| Each session reads its queries again at each entry | 100,000 hits for each entry, and a cold key would hold up that session's own statements |
| A sweep checks each watch's dependencies every 10 ms | About 3 ms for 100,000 watches of three cells: a third of a core while nothing changes |
| Operators for the whole query, which push exact changes | A second evaluator, and each watched feed would fan out |
| **A version is flagged, and reports its own end** | |

The flag is a bit in the version's slot, which stays at 8 bytes. A change pays one more ordered store, and one push if the bit is set, however many watch. The watchers are looked up later, by another task.
The answer is then filled again from cells and compared with the last as JSON text. That also covers a migration that changes its columns.

A mailbox holds a mark for each watch and no changes, so a slow client costs one old answer, and gets the difference from that.

## Notifications

A `Command` would have been less code, but a command takes an entry to itself, and job queues notify with every insert. So an entry has a list of them.
PostgreSQL lets an idle listener fill a queue of 8 GB, and then fails those who notify. Here the listener is disconnected instead, since the log cannot be kept for it.

## Measured

`scripts/watches`, one run on eight cores of a busy machine, with 1,000 votes a second:

| 100,000 watches | Notifications a second | p50; p99; longest, ms | The worker's peak memory, less another's |
|---|--:|--:|--:|
| of a key each | 992 | 5; 12; 41 | 189 MiB |
| 20 to a key | 7,679 | 6; 16; 23 | 49 MiB |

Times include the vote's commit. The first figure of memory includes the keys' cells and answers, which were not measured apart.

## Wrong guesses

- `pg_notify` first took only a query's rows as arguments, as `setval` does. With no triggers, its main use is after a write in `WITH`, so it now opens a transaction first.
- Watches were written before subscriptions existed, and would have sent the rows of a table that was being copied again. They now wait for it.

## A watch's own memory

The growth of the resident size, once the keys had been read, gave 1,237 bytes a watch with a key each and 63 with twenty to a key. Neither can be trusted: all watches began at once, and they used pages that the loading had freed.
The script now adds 200,000 in batches of 500, and counts only the second half. That gave 923 bytes, with the watch's copy of its answer, in one run.
