# One worker's paused compactions stopped every backfill and staged load

**Status:** fixed

**How it showed.** An independent audit filled one worker's disk until a compaction failed, and then made room. For a minute, a load of 100 rows or an index of one row did not end, in a healthy cluster.

**Cause.** Compactions pause for a minute after one has failed, and for good after one has met damage. Work in bulk waits while many files await their compaction, and did so even when none was to come.

**Fix.** Nothing waits for compactions that are paused. A pause also ends as soon as the disk has room for what is to be compacted, though only once a minute, since room may not be what was lacking.

**Test.** `crates/store-rocks/tests/engine.rs`: `a_store_takes_writes_after_a_compaction_has_met_damage`. `crates/store-rocks/src/generations.rs`: `compactions_go_on_once_there_is_room_but_not_again_and_again`.

**Cost.** While its compactions are paused, work in bulk adds to a worker's files, and its reads look in more of them.
