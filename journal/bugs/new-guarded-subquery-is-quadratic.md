# A guarded subquery within a correlated one is quadratic

**Status:** fixed for uncorrelated subqueries; three other shapes are open

**Found by** the fuzzer.

**How it showed.** `make fuzz ARGS=growth` finds queries whose work grows with the pairs of their rows, or that run out of memory, where PostgreSQL's are linear. No answer has differed.

**Cause.** A subquery under an `OR` must not fail unless some row reaches it, so its expressions are guarded by whether one does. That makes it correlated. If the rows that reach it belong to a subquery that is itself correlated,
the outer domain was pushed into it too, and it was computed once for each outermost value. In `(a, b) IN (...)`, the NULLs that a guard yields were also compared with every outer row.

**Fix.** The guard's domain is shared: it gets the rows for all outermost values, and the subquery is computed once (`sql/src/decorrelate/domain.rs`). An outer guard filters that domain. The NULLs are dropped.
Sharing every domain was tried first, and had 49 of 2,000 random queries refused as too complex, where now 39 are. A statement that fails with shared domains is bound again without them.

**Test.** `four_times_the_rows_take_about_four_times_the_work`, in `crates/exec/tests/exec/growth.rs`, and the end of `tests/sql/subqueries.slt`.

**What is left.** On seeds 0 to 39, 3 of 1,143 queries are quadratic, where 7 were. In those the inner subquery is correlated itself, by a range or a list. `tests/known-bugs/nested_subquery_is_quadratic.py` shows one.
