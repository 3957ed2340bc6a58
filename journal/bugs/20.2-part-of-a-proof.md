# One clean stop let voters on empty folders go on without the last writes

**Status:** fixed

**Found by** an independent test of the manual's caveats.

**How it showed.** One worker got SIGTERM, and all other nodes crashed a second later, under writes. The voters started on empty folders, and went on with a warning and without the last rows. Their own folders still had those.

**Cause.** The word of any one worker was enough, if it had been in touch within 3 s of the last entry that survived. That worker had stopped before the writes in question.

**Fix.** The voters go on only with [proof](../proof-or-force.md), which takes the word of every worker, or the receipt of every voter.

**Cost.** If most voters lose their folders, one of them reboots, and any worker has crashed or lost its own, an operator must run `weir force-recovery`.

**Test.** `if_only_some_workers_vouch_the_voters_wait_to_be_forced` in `crates/log/tests/simulation/last_writes.rs`, and `crates/log/src/voter/recovery/proof/tests.rs`.
