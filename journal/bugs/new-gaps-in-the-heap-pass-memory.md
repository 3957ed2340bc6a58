# Minutes of mixed work take a small worker past `--memory`

**Status:** open

**How it showed.** Under an independent audit's ordinary load, workers of 128 MiB grew for minutes, to between 132 and 148 MiB, and refused statements for lack of memory. About 45 MiB of that was the program, built without LTO.

**Cause.** No leak was found: over five minutes live data stayed at about 35 MiB, while the heap grew to 90. One small block keeps a whole page of the allocator, and
what outlives a burst is scattered over the pages that the burst took. No lease counts those gaps. The caches also kept an eighth of the pool however large the process was.

**Fix.** In part. While the process is so large that leases are refused, the caches' floor sinks, in about 20 s, to a sixty-fourth of the pool. It moves slowly so that a burst still spares the hottest keys.
That is not enough: with two idle blocks open, the same load still peaked at 130 to 137 MiB in 400 s. It is not known where the gaps stop growing. Other settings of the allocator have had only one short trial.

**Test.** For the floor, `crates/types/src/memory.rs`, `a_cache_loses_its_floor_to_a_lasting_excess_but_not_to_a_burst`. Expected to fail: `tests/known-bugs/gaps_in_the_heap_refuse_a_query.py`.
It makes gaps on purpose, by keeping one prepared statement in each page. With under 1 MiB of their text kept, the worker stays at about 107 MiB and refuses a query that it had run, in under 30 s.
If none is kept, the same work is never refused. The script shows the refusals, and does not take the worker past 128 MiB. For that, only the audit's load is known:
`tools/audit/audit.py WEIR --rows 8000 --memory 128 --workers 3 --seconds 400 --without faults lasting scenes` comes close to the limit or passes it.

**Cost.** More misses on a worker that stays near its limit.
