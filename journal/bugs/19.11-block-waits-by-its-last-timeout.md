# A block that arrived whole waited by its last timeout

**Status:** fixed

**Found by** an independent test of the drivers. With `SET LOCAL lock_timeout` around an update, the block waited without limit in one piece, and got `55P03` statement by statement.

**Cause.** Its writes waited for their rows at `COMMIT`, under the settings that held there.

**Fix.** A write locks at once under a `lock_timeout`, and in a whole block under a `statement_timeout` too. A batch locks its earlier writes before it sets either.

**Cost.** A round trip for each write of such a batch.

**Test.** `a_write_waits_by_the_timeout_of_its_own_statement` in `crates/weir/tests/sessions/shortcuts.rs`.
