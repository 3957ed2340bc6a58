# A pipelined strict read lacked a commit of the upstream

**Status:** fixed

**Found by** an independent test of following. One pipelined read in six lacked a commit from before it was sent.

**Cause.** Two functions told a session that input had arrived. The one for input behind a waiting read forgot the log's proof, but not the upstream's barrier.

**Fix.** Both end the session's *turn*, and a barrier serves only the turn in which it was asked for (`session/src/floor.rs`).

**Cost.** Those reads wait for a barrier, as they always should have.

**Test.** `a_read_that_arrives_while_an_earlier_statement_runs_has_a_barrier_of_its_own` in `crates/weir/tests/upstream/reads.rs`.
