# 6.1 No driver's cursor could outlast `statement_timeout`

**Status:** fixed

**How it showed.** A fetch that had run for a millisecond got `57014`, and so did the commit at a late Sync.

**Cause.** Both ran under the deadline of the statement before.

**Fix.** Each starts the clock.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `the_time_between_two_messages_is_no_part_of_a_statements_timeout`
