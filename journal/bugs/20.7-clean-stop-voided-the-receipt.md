# SIGTERM voided a voter's receipt

**Status:** fixed

**Found by** an independent test of the voters.

**How it showed.** One voter of three was restarted by SIGTERM, and another died meanwhile. Half of the time the log then had no leader. Nor did two voters go on after all three had stopped cleanly. After SIGKILL both cases went on at once.

**Cause.** A clean stop left a token with one other voter, by which a later life could go on from any machine. Only that witness would know of such a life, so the receipt counted only together with it.

**Fix.** A voter leaves no token if both others take part, so an ordinary stop is as good as a kill. Otherwise a life that uses the token, and one that uses the receipt without the witness, find out about each other from the workers (`log/src/voter/recovery/go_betweens.rs`). [The journal](../proof-or-force.md#a-clean-stop) has the options.

**Cost.** A voter that stops while all three run, and starts on another machine, needs both others. One that uses a token needs a worker that has run since its stop, and waits 16 s if some worker that was up does not answer. The second rule holds from format 5 on.

**Test.** `a_clean_stop_leaves_a_receipt_that_counts_with_either_other_voter` and the two tests after it, in `crates/log/tests/simulation/farewells.rs`.
