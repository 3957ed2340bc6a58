# 1.12 One voter could count as two

**Status:** fixed

**How it showed.** With a second seat's address leading to the leader, by another spelling or a stale name, a write was acknowledged with one voter of three running.

**Cause.** No message said whom it was for.

**Fix.** Each request's header names its node, and any other refuses it. That covers votes, appends and proofs, and also the workers' roll calls and inventories.
Only requests that any node may answer, and whose answers nobody counts, are exempt. `weir status` calls such a seat down, and `weir replace-voter` refuses an heir that answers under another name.

**Test.** `crates/net/tests/calls.rs`, `a_request_that_reaches_another_node_than_it_is_for_is_refused`; `crates/log/tests/simulation/rollback.rs`, `a_voter_cannot_be_seated_again_under_another_name`.

**Cost.** The protocol has changed, and a request is up to 13 bytes longer.
