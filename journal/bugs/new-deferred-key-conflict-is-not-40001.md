# A block that lost a conflict at its deferred keys got `57P03`

**Status:** fixed

**How it showed.** A deferred key was broken on a block's snapshot, and another client had since inserted the missing row. The `COMMIT` got `57P03`, which a loop that retries on `40001` does not catch.

**Cause.** Only one of the ways in which a commit fails recorded that it had ended a block. After the others, the error was taken for a batch's.

**Fix.** A commit that fails ends its transaction in one place.

**Test.** `crates/weir/tests/sessions/commits.rs`: `a_block_that_loses_while_its_deferred_keys_are_checked_gets_40001`.
