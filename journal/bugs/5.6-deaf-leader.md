# 5.6 A leader that could not be reached went on leading

**Status:** fixed

**How it showed.** Connections to the leader were dropped while its own worked. Nothing was written, and reads were refused, for as long as that lasted.

**Cause.** Raft replaces only a leader that is silent.

**Fix.** The leader asks the others how they stand, four times a second. If for 3 s it has not heard from most workers, and a follower has failed to relay for some, it hands over to that follower (`voter/fitness.rs`).

**Test.** The simulator's scene `deaf-leader`; `crates/log/tests/simulation/leaders.rs`, `a_leader_whose_workers_are_down_stays`.

**Cost.** Those calls, and new fields in their replies.
