# Minutes of mixed work took a small worker past `--memory`

**Status:** fixed

**How it showed.** Under an independent audit's ordinary load, workers of 128 MiB grew for minutes, to between 132 and 148 MiB, and refused statements for lack of memory.

**Cause.** Not a leak: live data stayed at about 35 MiB, and no place that allocates grew. But the allocator's pages came to take 80 MiB, since one small block keeps a whole page, and
the cells and answers that outlive a burst are scattered over the pages that it took. The caches kept an eighth of the pool however large the process was, even while leases were refused.

**Fix.** While the process is so large that leases are refused, that floor sinks, in about 20 s, to a sixty-fourth of the pool. It rises again when there is room.
It moves slowly so that a burst still spares the hottest keys. This gives back about 10 MiB. The gaps themselves remain, and no lease counts them.

**Test.** `crates/types/src/memory.rs`, `a_cache_loses_its_floor_to_a_lasting_excess_but_not_to_a_burst`

**Cost.** More misses on a worker that stays near its limit.
