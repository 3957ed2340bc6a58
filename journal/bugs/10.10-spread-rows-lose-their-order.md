# 10.10 Rewrites shuffled the rows of an array, `VALUES` or `UNION ALL`

**Status:** fixed

**Found by** an independent test of the optimizations.

**How it showed.** `FROM unnest(...) n, LATERAL (VALUES (-n), (n))` gave the first row of every element and then the second, so a `LIMIT` kept other rows. `unnest(ARRAY[a, b])`, an `OR` that two indexes serve, and a long `IN` list did likewise.

**Cause.** The binder asks for no sort where rows stream in order. It took every union for one that does, though decorrelation makes unions too. The planner did not know that anything relied on the sequence.

**Fix.** A union streams only if its first key is the number of its branch. The planner leaves alone the operators through which a sequence reaches the top (`exec/src/planner/sequence.rs`). Always asking for the order was the other choice, but would sort a series too long for memory.

**Test.** The end of `tests/sql/sequence.slt`.

**Cost.** A lateral `VALUES` is now sorted, as other lateral joins are, so its rows must fit in memory.
