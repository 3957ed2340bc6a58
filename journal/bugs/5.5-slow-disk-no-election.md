# 5.5 One voter's slow fsync prevented any election

**Status:** fixed

**How it showed.** The leader died while another voter's fsync took 300 ms. About 150 elections failed in 45 s.

**Cause.** The timeout of 150 to 250 ms never grew, and had to cover two syncs. A vote also counted only within 1 s.

**Fix.** After it has voted, a voter does not stand for twice the time that its own sync took, or for a wait that doubles with each election of a run (`voter/backoff.rs`).
A vote counts for 3 s. Round trips of over 250 ms between voters are still too long for Raft's lease.

**Test.** `crates/log/tests/simulation/leaders.rs`, `a_majority_with_slow_disks_elects_a_leader`.

**Cost.** Recovery waits a candidacy out, so a voter of five that restarts while another is away takes part after 3.2 s, not 1.2 s. A leader that dies just after several elections is replaced up to 4 s later.
