# 3.11 A client that stopped reading froze a row for the others, beyond their timeouts

**Status:** fixed

**How it showed.** After one slow commit, every other write of that row through that worker hung.

**Cause.** A statement was polled for only a second while earlier replies could not be sent, and it held the row's claim. The wait
in a row's line heeded neither a cancel nor a timeout.

**Fix.** Work is polled for as long as a flush lasts. A write that is still waiting in a line leaves it when it is stopped.

**Test.** `crates/postgres/src/wire/tests.rs`, `work_goes_on_while_its_client_does_not_read`, and `crates/weir/tests/sessions/harm.rs`,
`a_write_that_waits_in_a_rows_line_can_time_out`
