# A long statement waited for room beyond `statement_timeout`

**Status:** fixed

**How it showed.** With a timeout of 200 ms, a `PREPARE` of 240 KB had not ended after ten seconds.

**Cause.** Its wait of 20 s for room among the prepared statements heeded a cancel, but not the timeout.

**Fix.** It heeds both.

**Test.** `crates/weir/tests/limits.rs`: `a_long_statement_that_waits_for_room_to_be_kept_can_time_out`.

**Cost.** None.
