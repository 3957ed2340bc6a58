# A clean reboot beside a dead voter kept the log down

**Status:** fixed

**Found by** an independent test of the fix for [20.7](20.7-clean-stop-voided-the-receipt.md). Release 0.4 rode it out.

**How it showed.** One voter of three was dead. Another got SIGTERM together with every remaining worker, and the machine rebooted. The log had no leader until the dead voter returned.

**Cause.** A voter that uses its farewell's token must rule out a life that has gone on by the receipt. It asked a worker that had run since the farewell, and there was none. The log could not mark the workers down, since it had just lost its majority.

**Fix.** Such a worker resigns before it stops: it tells the token's witness that it has seen no other life, and from then on vouches for none (`log/src/voter/resignation.rs`). Once all have, the token is enough.
To record that in the worker's folder was the other option. A snapshot can bring such a record back, while the witness's memory is what the token rests on anyway.

**Cost.** A worker that stops while the log counts it as up asks each voter first, which takes half a second if one is silent. If a worker crashes instead, the voter still waits.

**Test.** `a_voter_that_reboots_cleanly_with_every_worker_goes_on_beside_a_dead_voter` and the test after it, in `crates/log/tests/simulation/farewells.rs`.
