# 3.18 Failed migrations kept whole values in every node's state

**Status:** fixed

**How it showed.** Fourteen tries at a check that could not cast one value of 8 MB took workers of 256 MiB to over 1 GiB.

**Cause.** An error of a cast quotes its input, and the reason for an abort goes through the log into the state.

**Fix.** Each text of the reason is cut to 1 KiB: where the check fails, before it is submitted, and again in the state.

**Test.** `crates/weir/tests/migrations/commits.rs`: `a_failed_migration_keeps_no_whole_value`.
