# 14.8 Most of a crowd of small reads got `53200`

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** Of 200 reads of a cold view, each of 40 small rows, most failed at once with `53200`, which no client retries.

**Cause.** Upqueries draw on the budget of fills, and not on their session's account. So a statement whose upquery was refused could not tell that others had the memory, and took the blame. For the same reason a passing lack of memory ended a watch as "too large".

**Fix.** Each fill and upquery has an account of its own, whose refusals say whether they are due to others (`Error::crowded_out`). A fill or a statement then waits in a line and runs again, and a watch is computed later. A client never sees that error: after 20 s it gets `57P03`.

**Cost.** One small allocation for each fill.

**Test.** `a_read_that_is_crowded_out_of_another_budget_waits_and_is_then_shed` in `crates/txn/src/grant.rs`. The crowds in `crates/weir/tests/heavy_keys.rs` accept no error but `57P03`.
