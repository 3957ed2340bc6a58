# A guarded subquery within a correlated one is quadratic

**Status:** open

**How it shows.** `make fuzz ARGS=growth` finds queries whose work grows with the pairs of their rows, or that run out of memory, where PostgreSQL's are linear. No answer has differed.

**Cause.** A subquery under an `OR` must not fail unless some row reaches it, so its expressions are guarded by whether one does. That makes it correlated. If the rows that reach it belong to a subquery that is itself correlated,
the outer domain is pushed into it too, and it is computed once for each outermost value.

**What would fix it.** An error that travels as a value until a row uses it would make guards needless. Leaving out the guard of what can only overflow would mend most cases, but could fail a query that PostgreSQL answers.

**Test.** `tests/known-bugs/guarded_subquery_is_quadratic.py`.
