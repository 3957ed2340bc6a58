# 2.8 A migration that failed was reported complete

**Status:** fixed

**How it showed.** Its gateway was paused while it failed and 32 others were aborted.

**Cause.** Success was inferred from the absence of a remembered reason.

**Fix.** The state remembers the outcomes of the last 256 migrations, publications too. Only a recorded publication is a success, and one that is
forgotten is `40003`.

**Test.** `tools/simulator/src/scene/commits.rs`: the scene `failure-among-many`, and `crates/cluster/tests/state.rs`:
`a_failure_that_is_forgotten_does_not_read_as_a_success`.

**Cost.** The cluster's state has another encoding, so the versions of the log, the store and the node protocol are raised.
