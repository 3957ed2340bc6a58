# Two functions over one `ORDER BY random()` saw different orders

**Status:** fixed

**How it showed.** `row_number() OVER w` and `rank() OVER w` disagreed. And `row_number() OVER (ORDER BY random()) ... LIMIT 3` gave the table's
first three rows with any numbers, where PostgreSQL gives a sample.

**Cause.** Each function computed its window's keys for itself, and the rows were not left in the order of a volatile key.

**Fix.** A volatile key is computed once for a row, and serves every window and the target that repeats it.

**Test.** `tests/sql/volatile.slt`, "Like keys of windows are computed once".
