# A block got `40001` after it had rolled back a rewrite

**Status:** fixed

**How it showed.** `tests/sql/rewrites.slt` failed once, on a busy machine. Beside unrelated changes of the schema, the same block failed often.

**Cause.** `ROLLBACK TO` let go of the shadow that a rewrite had filled, and the cluster swept it away. But what a transaction has read stays read, so its next refresh found that a table which it had used was gone.

**Fix.** The transaction keeps such a shadow until it ends.

**Test.** `a_rewrite_that_was_read_and_rolled_back_does_not_fail_its_transaction`, in `crates/weir/tests/migrations/rewrites.rs`.
