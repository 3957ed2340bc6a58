# A step that was guarded by a look at the schema ran twice

**Status:** fixed

**Found by** an independent record of requests. Two transactions each found no marker table, multiplied a price, and made the marker. Both committed, at either level, where PostgreSQL runs the step once.

**Cause.** A serializable transaction's snapshot moves forward if its rows are unchanged, and nothing recorded that it had read the system tables or called `to_regclass`. So it saw its rival's row, and not its table.
At `READ COMMITTED`, a query of no table went by the schema of the last statement that had one. `setval` could thus set a sequence that no longer had the name.

**Fix.** A serializable transaction notes each look at the schema, with what the binder consulted: any query of no table or of the system tables, and any error about a name. If it has since moved on to a schema that differs there, it validates its rows from the position of that look. One that is `READ ONLY` takes its snapshot at the look instead. At `READ COMMITTED`, every query renews the schema.

To validate the schema itself would be simpler. But drivers look up types within transactions, so any migration would then fail innocent writers. Temporary objects and Weir's own indexes do not count as another schema, for the same reason.

An independent test of a first fix showed that a list of the functions that count as a look missed errors, labels and privileges. That fix also failed a migration for the table that it had filled itself, and refused a `setval` after a staged load. A transaction cannot move after such a load, so its queries of no table go on by the schema of its last snapshot.

The same test found two older faults. The leader redid an `UPDATE` on a newer row by its old answer from `to_regclass`; one that has asked about the schema is now run again instead. And `READ COMMITTED READ ONLY` did not bind again for a name that was newer than its last snapshot.

**Cost.** That transaction makes one more request, and gets `40001` if a row that it read has changed since its look. In a `READ COMMITTED` block, a query of no table takes a proof of freshness.

**Test.** `crates/weir/tests/migrations/schema_reads.rs`.
