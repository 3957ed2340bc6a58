# Without the voters, a raised staleness bound served lone reads but not blocks

**Status:** fixed

**How it showed.** With `weir.max_staleness` at an hour and the voters down, a read was answered. The same read after `BEGIN READ ONLY` got `57P03`.

**Cause.** A block took its snapshot at the log's latest position, whatever the bound.

**Fix.** A transaction whose first use of data is a read that locks nothing still asks the log. But if that is lost, and a lone read could be served, it takes this worker's head, at or after
the session's floor. That needs a raised bound, a session that is not `strict`, and the word of every member that no migration has been missed. The same word now lets a role's grants be checked.
It need not be `READ ONLY`, which drivers seldom say. If it writes, its commit is checked from that snapshot like any other, and so is a `setval`, as in a pipeline that began with reads.

**Test.** `crates/weir/tests/sessions/guarantees.rs`: `a_raised_bound_serves_blocks_without_the_log_and_their_writes_are_still_checked`.
