# 2.14 In `LATERAL`, a volatile function was moved above a join

**Status:** fixed

**How it showed.** One new id for each of 10 orders became one for each of their 50 lines.

**Cause.** Lifting a subquery's correlated tests also lifted its select lists past its joins.

**Fix.** Such a subquery is detached by its domain instead, which leaves each operator in its place.

**Test.** `tests/sql/volatile.slt`, "A call stays beneath the join".
