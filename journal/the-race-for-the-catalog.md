# The race for the catalog on a slow log

**The problem.** Audits killed the leader, gave another voter an `fsync` of 300 ms, and had a dozen clients send DDL. `DROP INDEX` and `CREATE INDEX` on a tiny table then took 13 to 40 s, against a promise of 30.
The simulator's scene `migrations-on-a-slow-log` does the same with twelve rivals that never pause, and took 42 s.

**The limit.** Only one declaration succeeds on each version of the catalog, and the next must be bound to its result. A commit takes 0.6 s there, since it just misses an `fsync`.
So two statements that each wait for twelve others take 16 s, and their locks and the backfill a few commits more.

## Where the time went

A change that had lost three times took a read lock on the catalog, and those locks are served oldest first. But each turn took two or three commits.

- A loser heard of its loss only by its own entry, a whole commit after the winner's. **It now watches the stream:** once another entry has ended its version, no copy of it can ever succeed.
- Renewing the lock waited for every entry that had been proposed, as a lock on rows must. Its term of 2 s often ran out meanwhile, and the place in the line with it.
  **The lock is now taken at the first loss, waits for nothing, and lasts longer when the log is slow.**
- Every command has an entry to itself, even if it is refused, and only eight entries could be in flight. A dozen losers filled those, and kept writes out too. **Commands now have 32 places of their own.**

| Changes | The small migration, s, with seeds 0 and 1 |
|---|--:|
| None | 41.9; 42.9 |
| Watching the stream alone | 45.8; 38.7 |
| The lock alone | 32.2; 31.7 |
| The places alone | 32.5; 35.7 |
| All but watching | 35.9; 33.0 |
| All but the lock | 44.3; 36.0 |
| All but the places | 34.0; 36.0 |
| All three, three times with each seed | 20.5 to 24.2 |

No two were enough. A real audit with seven workers (seed 2101), whose first four episodes were to open with that fault, then passed.

## Not built

- **A true queue, taken before binding.** No entry would be wasted. But 200 workers that learn the same read would plan it again one after another, only to find nothing left to build. Now they find that out side by side.
- **Letting the leader accept a stale declaration that meets no other.** That alone would pass the limit above. Both changes take their ids from the same counter, though, and each sweeps unused indexes from the whole catalog.

The wait is still a commit for each rival. Twice as many such clients on such a log would pass 30 s again.
