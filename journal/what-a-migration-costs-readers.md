# What a migration costs readers

**Problem.** The next rate above the held one was [twice lost](the-tail-of-the-site.md) in the first ten seconds of a trial, where the migration is. We took the migration for the cause.

The hard site was run at scale 5, on seven cores of a busy machine, three trials in a row, with a profile of the first six seconds of each. At 55,000 reads a second, read p99 in ms for each second was:

| Before the migration | During it | After it, until the crash | With three workers |
|---|---|---|---|
| 37, 32 | 95, 201, 178 | 117, 49, 82 | 20, 10, 7, 6, 9, 14, 7, 10 |

**So the guess was half right.** Three workers did better than four had done before any migration. One of the four is the one that the last trial killed, which has had ten seconds to warm up,
and its threads spent half as much again on upqueries as the others'. In this run four workers also had more threads than cores, and a profiler beside them, so it overstates the difference.

| What else is there | Its cost | What was done |
|---|---|---|
| Binding each statement again, for each of two catalogs | 55 ms a worker for each, of which the binder is 39 and comparing the catalogs 7 | Two catalogs are compared once for each thread, not for each plan |
| A pipeline stopped reading ahead at the first statement that no session had bound again, and dropped the reads that it had started | not timed | It binds in place, and keeps the reads whose plans are the same |
| Working out routes again | 8 ms a worker for each | nothing |
| The backfill and its job | 0.2 s in all | nothing |
| Compactions that began with the migration | 2.2 s in all, at a low priority | nothing here |
| Each second ten new keys enter at the top, and all are cold | p99 of that tenth of a second is 10 to 20 ms, against 4 | nothing |

**The two changes did not save that window.** Reads on the long path took 43 ms in all where they had taken 329, but binding took as long as before, and the same trial gave 29, 22; 53, 102, 137; 162, 222, 293.
In both runs the worst seconds were those in which compactions took about a core, as the backfill ended and after it. Their low priority seems not to be enough on full cores. Pacing them as a backfill is paced has not been tried.

*Carrying a binding over without the binder* was not built. The binder reads the catalog in some twenty files, for names, types, `regclass` and introspection, and a read that we failed to list would give a wrong answer. [It has been built since.](carrying-a-binding.md)

## Where a read's time goes at this scale

Of 118 µs, upqueries were 26, following 16, fills 15, protocol and session 15, and no function had over 1.5. A read had 0.41 misses, 0.68 lookups in the store and 0.11 requests to another worker.
Messages between nodes alone were 6 µs, which is over 50 for each request. So the next gains are in cold keys: fewer of them after a restart, and cheaper ones when they are remote.
