# A repair beside a drain can outlast the simulator's patience

**Status:** open

**How it showed.** Two of about 140 fresh seeds (2041 and 2051, at `df4c3e69`) had not ended a drain 90 s after their faults. Both have pages of one row, and a store that is damaged and stale. 2051 failed at `70fb406` too.
Nothing is lost, and shards were still being copied at the end.

**Cause.** The store is emptied only after 45 to 60 s, and the drain copies nothing meanwhile. Copying it a row at a time then takes a minute more. Part of that wait is its peers' reading
through each of its shards in turn (`store/repair.rs`, `is_dispensable`). The rest is not explained.

**Fix.** None. Reading four shards through at once let 2051 pass, but saved 2041 only 8 s, and was not kept.
