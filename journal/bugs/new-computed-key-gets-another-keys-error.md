# A read whose key is a costly expression gets another key's error

**Status:** fixed

**Found by** an independent comparison of grouped views with PostgreSQL. Release 0.3 does the same.

**How it showed.** A view's filter divided by zero for a row of the key `'b'`. A read of `WHERE s = repeat('z', 1100)` got `22012`. The same key as a literal was answered, and so was `repeat('a', 1)`.

**Cause.** The binder folds only cheap constants. The planner took any constant that was left, and had no parameter, for one that had failed. So it made no parameter of it, and the test stayed above the view's filter, which then met every row.

**Fix.** Such a constant becomes a parameter wherever something beneath its test could fail (`exec/src/planner/views.rs`). One that does fail has the statement planned again without it, as was done already for those with parameters.

**Test.** `tests/sql/planner.slt`, "A key that is too costly to fold".
