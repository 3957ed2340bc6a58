# A stale store was copied only after its peers had read everything, and two waited for each other

**Status:** fixed

**How it showed.** Two of about 140 fresh seeds (2041 and 2051, at `df4c3e69`) had not ended a drain 90 s after their faults. Both have pages of one row, and a damaged store that went stale at a load
whose rows it could not read. Nothing was lost. Two stale stores among three replicas never recovered at all.

**Cause.** A stale store could only be emptied in place, however much room there was. That takes two sound peers which have read it all through: a whole pass, as long as the copy itself, and begun anew after any fault.
Only then did the copy start, and the drain moves a shard only once its replicas all serve. With one sound peer it never started.

**Fix.** With room for both, the worker at once begins an empty store beside the stale one, which follows the log and copies from any peer. The stale one is deleted when every shard is whole.
Until then a crash returns to it, so the worker counts as unsound and says that it has saved nothing. With no room, or if the room runs out, the old rule holds.

**Test.** `crates/store/tests/cluster/damage.rs`: `a_stale_store_is_copied_at_once_and_kept_until_the_copy_is_whole`, `two_stale_stores_among_three_do_not_wait_for_each_other`,
`a_stale_store_goes_if_its_copy_runs_out_of_room`. `crates/store-rocks/tests/engine.rs`: `a_crash_undoes_a_provisional_wipe_until_that_is_confirmed`.

**Cost.** Room for two stores meanwhile. A restart begins the copy again, as it does a rewrite. No format changes.

**Seen since, with another cause.** Seed 80826: see [small pages](new-small-pages-copied-slowly.md).
