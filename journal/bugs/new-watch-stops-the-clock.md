# A watch with `statement_timestamp()` kept the time at which it was made

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** It never got rows that fell due later.

**Cause.** In a transaction the binder makes that a constant, so the watch did not seem to read the clock.

**Fix.** It is bound without that time, and so gets `0A000`, as with `now()`.

**Test.** `crates/weir/tests/sessions/watches.rs`, `a_watch_of_the_statements_time_is_refused_like_one_of_now`.
