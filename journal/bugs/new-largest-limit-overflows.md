# The largest `LIMIT` overflowed with an `OFFSET`

**Status:** fixed

**Found by** a review of the fixes for 10.6 and 11.18.

**How it showed.** `LIMIT 9223372036854775807 OFFSET 2`, which applications write for no limit, got `22003` above a subquery `FOR UPDATE` or a select list with `nextval`.

**Cause.** The limit is copied beneath those, with the offset added.

**Fix.** The sum stops at the largest number.

**Test.** `tests/sql/rewrites.slt` and `subplans.slt`.
