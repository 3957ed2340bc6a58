# After a column was widened, one row killed every worker for good

**Status:** fixed

**Found by** an independent test of views.

**How it showed.** Two views shared a computed index that held the first one's `day + days`. That view was dropped, and `days` became a `bigint`. An insert of the greatest `bigint` then made every replica panic, and again after each restart, since the row was in the log. Shared groups did the same to the workers that held the key.

**Cause.** A widening types views again, but leaves shared materializations as they are, so that it needs no backfill. The unused expression therefore got a value outside the type that its function takes, and overflowed.
The deeper mistake is that any panic in any function of SQL stopped the node, though replicas compute those for rows that are already committed.

**Fix.** A panic in a function or a cast is contained where expressions call them (`crates/expr/src/eval.rs`), and is an error of that expression. A store records it as a failure, an operator evicts the key, and the read is computed from the table. This also revives a cluster of 0.2 that has such a row in its log.

To remove the shared materializations at the widening was not chosen. It would cost a backfill, and would help neither the catalogs that 0.2 has left nor the next function that panics. No read can use the old expression's values, since a statement that is bound now has a cast in it.

**Cost.** A key with such a row is computed from its table.

**Test.** `an_expression_that_was_typed_for_a_narrower_column_stops_no_store_and_no_operator` in `crates/weir/tests/partial_state.rs`.
