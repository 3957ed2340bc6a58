# 2.12 `first_value` was not of the row that `row_number` called 1

**Status:** fixed

**How it showed.** With ties in a window, a de-duplication deleted the row that it said it kept.

**Cause.** Each function has a top-k of its own, which broke ties by the columns that pruning had left it.

**Fix.** As for 1.1. The keys that break ties are chosen once for all the windows and the limit of a query.

**Test.** `tests/sql/ties.slt`, "The windows of one query agree".
