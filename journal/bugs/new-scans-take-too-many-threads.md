# On a busy machine, scans took a worker of 128 MiB close to its limit, and the next sort past it

**Status:** fixed

**How it showed.** `reading_every_key_and_scanning_every_row_stay_within_memory_and_spare_the_hot_set` now and then peaked at 129 to 131 MiB, when sorts followed four scans.

**Cause.** The store ran five reads at once, but on up to 30 threads. The runtime starts one whenever none is asleep, though many are only waiting for a core, and then uses them all in turn. Each kept
the allocator's pages of its last read, which no lease covers and no other thread can free: 5 to 8 MiB in all. Work that is done aside did the same. And leases were granted a quarter of the pool, 16 MiB, however large the process was.

**Fix.** Each of the two has a group of as many threads as it has turns. A piece that finds them all taken goes to the first that is done (`net/src/threads.rs`). Leases get that quarter only as far as the process stays short of its limit, at 120 MiB of 128.
Beyond that they have what is assured to their kind, and a statement waits for the process to shrink.

**Test.** `crates/net/src/threads.rs`: `work_waits_for_a_thread_of_its_group_and_a_panic_costs_none`; `crates/types/src/memory.rs`: `leases_have_only_as_much_of_their_floor_as_the_process_has_left`; and the test above.
