# A step that was guarded by a look at the schema ran twice

**Status:** fixed

**Found by** an independent record of requests. Two transactions each found no marker table, multiplied a price, and made the marker. Both committed, at either level, where PostgreSQL runs the step once.

**Cause.** A serializable transaction's snapshot moves forward if its rows are unchanged, and nothing recorded that it had read the system tables or called `to_regclass`. So it saw its rival's row, and not its table.
At `READ COMMITTED`, a query of no table went by the schema of the last statement that had one. `setval` could thus set a sequence that no longer had the name.

**Fix.** A serializable writer that has looked at the schema, and has since moved on to another, validates its rows from the position of that look. At `READ COMMITTED`, every query renews the schema.

To validate the schema itself would be simpler. But drivers look up types within transactions, so any migration would then fail innocent writers. Temporary objects and Weir's own indexes do not count as another schema, for the same reason.

**Cost.** That writer makes one more request, and gets `40001` if a row that it read has changed since its look. In a `READ COMMITTED` block, a query of no table takes a proof of freshness.

**Test.** `crates/weir/tests/migrations/schema_reads.rs`.
