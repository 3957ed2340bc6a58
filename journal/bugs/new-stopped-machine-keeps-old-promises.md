# A virtual machine that had been stopped took an old vote, or an old farewell, for new

**Status:** fixed

**How it showed.** By reading the code. Recovery waits out two things: a candidate's count of votes, and a witness's token of a [farewell](5.18-restart-with-one-away.md).
A voter whose machine was stopped meanwhile, and then resumed, honoured either after the wait. A vote that its giver had forgotten could then elect a leader without an acknowledged write.

**Cause.** Both were timed by the uptime, which stands still in a stopped virtual machine. [2.20](2.20-suspended-worker.md) had mended that only for proofs of freshness.

**Fix.** Both go by the older of the uptime and the wall clock, as proofs do.

**Test.** `crates/log/src/voter/peers.rs`, `a_vote_does_not_count_for_a_candidate_whose_machine_was_stopped_meanwhile`; `farewell.rs` there, `a_token_is_confirmed_to_the_first_life_alone_and_not_for_long`.

**Cost.** A wall clock that jumps ahead voids an election or a farewell that is under way.
