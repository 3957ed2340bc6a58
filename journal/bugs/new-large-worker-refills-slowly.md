# A worker that lost its disk was not healthy again within 30 s

**Status:** fixed

**How it showed.** Under load, workers with 259 to 302 MB on disk were healthy [27 to 39 s](../the-first-design-at-scale.md#three-failures-on-one-machine) after they came back empty. The goal is 30 s. The others served all along, and nothing was lost.

**Cause.** There is no fixed wait: the time is that of the copy, and grows with the worker's size. On a busy machine, 279 MB took 27 s and 557 MB took 57 s.
Every page of the first was timed. Its rows were 470 MB uncompressed, and came two pages at a time, at about 20 MB/s. A page of 2,000 rows took 5 ms to fetch, 2.5 ms to write, and 3 ms of rest.
Beside clients a copy also never gets more than 32 MB/s (`store/src/repair.rs`), so over 1 GB of rows and indexes cannot be copied in time on any machine.

**First attempt,** which was undone. For a shard that lacks a replica, the least rate rose from 8 to 32 MB/s within 10 s. The 557 MB took 57 s as before, since the copy is mostly not at its least rate.
More pages at once, or whole files, would be faster at the clients' expense, and a larger worker would still miss the goal. Smaller workers meet it.

**Fix.** Pages are stored as [sorted files](../sorted-files.md), and a copy takes its share of 400 MB/s, and at least 16. A worker with 1.2 GB of rows is now healthy within 30 s beside a writer.

**What is left.** The time still grows with the worker's size: about a million entries a second. The run on 12 workers has not been repeated.

**Test.** `a_large_worker_is_refilled_within_half_a_minute_beside_a_writer`, in `crates/weir/tests/recovery.rs`. It is timed and long, so it runs only with `--ignored`.
