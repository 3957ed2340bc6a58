# A heavy key is computed again while its owners are called down

**Status:** fixed

**Found by** `heavy_keys_outlast_a_crash_of_all_workers_with_the_writes_since_their_checkpoint`, on busy cores.

**How it showed.** After a restart of all workers, a key's third replica computed it, although both owners had saved it. Often they had restored it already. No answer was wrong.

**Cause.** Workers that restart together may be called down for a moment, even after they have restored their keys. A key's owners are chosen among the workers that are up, and only those were asked for a copy. So if both owners were called down at once, the third replica took their place and asked nobody. Polling `weir status` showed two or more workers down in 24 of 48 restarts. In the one that failed, exactly the two owners were down, 34 ms after they had restored the key and 50 ms before the third began to compute it.

**A wrong guess** was that an owner which still replays the log says that it has nothing. Logging each request in about 20 restarts showed no such reply.

**Fix.** If two or more replicas of a key's shard are called down, a worker asks those too before it computes the key. It waits at most 5 s for one that is at work on the key, and does not ask again one that fails to answer.

**Cost.** While two replicas of a shard are down, a heavy key of it is computed up to 0.75 s later if they are silent, and about 5 s later if they have saved it and are still catching up. A refused connection costs next to nothing.

**Test.** `a_key_is_copied_from_owners_that_answer_although_they_are_called_down` in `crates/weir/tests/heavy_keys/owners.rs`. It failed 6 times of 6 without the fix. The test that found the bug failed about one time in twenty, in optimized builds with four copies to a core.
