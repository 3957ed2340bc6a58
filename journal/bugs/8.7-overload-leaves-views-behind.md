# 8.7 An overload left the views behind

**Status:** fixed

**How it showed.** With 1,500 writers and 1,500 readers, a cached read of an unrelated view took 5 s and then got `57P03`, in a healthy cluster.

**Cause.** There were two. The task that patches a worker's cells yielded after each millisecond, behind every client that was ready, so its share of a thread fell as clients were added.
And writers were paced by the stores alone, which have threads of their own and kept up.

**Fix.** Writers are paced by the lesser of a worker's store and its cells. That bounds the lag of most workers, but the leader never waits for a single slow one.
So after each yield, patching also goes on for a quarter of the time that it waited, up to 16 slices (`crates/views/src/quantum.rs`).
To drop the cells when they lag was not tried: it would add a storm of misses to the overload.

| Build | Slowest read of the unrelated view in 90 s |
|---|---|
| Before | 6.0 s and `57P03`, 9 s into the run |
| Pacing alone | 3.6 s |
| The longer quantum alone | 2.0 s |
| Both | 1.1 s; 1.7 s |

These are single runs of the dev profile, with three workers of two threads, on 32 cores at a load average of 50 to 95. So they show only the direction.
Of two more runs with both, one stayed under 4.5 s. In the other a read took 4.6 s and was answered, while the cluster was not healthy. The machine was busy with builds then, but the cause was not established.

**Test.** `writers_wait_for_views_that_are_behind_their_stores` in `crates/log/tests/simulation/main.rs`, and the test in `quantum.rs`.
